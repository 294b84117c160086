package admin

import (
	"context"
	"io"
	"log/slog"
	"net/http"
	"net/http/pprof"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/admin/dashboard"
	"github.com/tarrow/holdfast/internal/auth"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/digest"
	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/gateway"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/link"
	"github.com/tarrow/holdfast/internal/node"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/storage/wal"
)

// Node is what the interface needs of a *node.Node.
type Node interface {
	Status() node.Status
	Topology() *node.Topology
	LeaderEvents() []core.LeaderEvent
	Change(context.Context, cluster.GroupID, replica.Change) error
	MoveLeader(context.Context, cluster.GroupID, cluster.NodeID) error
	RaiseLevel(ctx context.Context, g cluster.GroupID, to level.Level, force bool) error
	Keep(ctx context.Context, g cluster.GroupID, kept cluster.NodeID, dispute uint64) error
	RaiseDirectoryLevel(level.Level) error
	AcceptClock() error
	ServeWithoutClaims(cluster.GroupID) error
	FoundCatalog(ctx context.Context, founders []string) error
	Backup(context.Context, cluster.GroupID, io.Writer) error
	BackupAt(context.Context, cluster.GroupID, entry.Cut, io.Writer) error
	PauseWrites(groups []cluster.GroupID, limit time.Duration) (map[cluster.GroupID]core.Pause, error)
	MarkCut(context.Context, map[cluster.GroupID]core.Pause, entry.Cut) (map[cluster.GroupID][]cluster.SlotRange, error)
	EndCuts(backup uint64) error
	ReadLog(ctx context.Context, g cluster.GroupID, after replica.Position, budget *atomic.Int64) (core.LogMark, wal.Tail, error)
	Compare(context.Context, cluster.GroupID) (index uint64, err error)
	CompareAsItStands(context.Context, cluster.GroupID) (index uint64, err error)
	Copy(cluster.GroupID) node.Copy
	CopyRecords(ctx context.Context, g cluster.GroupID, index uint64, keys digest.Range) (node.Page, error)
	ReleaseCopy(g cluster.GroupID, index uint64)
}

// Options configure a node's HTTP interface.
type Options struct {
	Node        Node
	Registry    Registry
	Orders      Orders
	Moves       Moves
	Measures    Measures
	ClientStats func() gateway.Stats
	Clients     Clients
	// TakeRestoreStep is that of a *node.Node.
	TakeRestoreStep func(encoded []byte) ([]byte, error)
	// Keys returns the cluster keys, one of which a node that joins must have.
	Keys func() link.Keys
	// Peers is how the dashboard reaches the other nodes.
	Peers *api.Client
	// Users must also Identify each request, before it reaches this handler.
	Users   *auth.Users
	Secrets func() api.Secrets
	// DroppedLogLines may be nil.
	DroppedLogLines func() uint64
	Version         string
	Logger          *slog.Logger
}

type handler struct {
	Options
	goMetrics prometheus.Collector
	started   time.Time
	sampling  sync.Mutex
	latest    *sample
	firstLook time.Time // when the first sample was begun

	historyReport atomic.Pointer[historyReport]
}

// NewHandler returns the HTTP interface of a node.
func NewHandler(o Options) http.Handler {
	h := &handler{Options: o, goMetrics: collectors.NewGoCollector(), started: time.Now(), latest: &sample{}}
	board := dashboard.NewHandler(dashboard.Options{
		Client:  o.Peers,
		Users:   o.Users,
		Cluster: func() *cluster.Config { return o.Node.Topology().Cluster },
	})
	mux := http.NewServeMux()
	mux.HandleFunc("GET /status", h.status)
	mux.HandleFunc("GET /readyz", h.ready)
	mux.HandleFunc("GET /healthz", h.health)
	mux.HandleFunc("GET /history", h.history)
	mux.HandleFunc("GET /metrics", h.metrics)
	mux.HandleFunc("GET /cluster", h.describe)
	mux.HandleFunc("POST /join", h.join)
	mux.HandleFunc("DELETE /nodes/{name}", auth.Require(auth.Operate, h.forget))
	mux.HandleFunc("POST /groups", auth.Require(auth.Operate, h.changeGroups))
	mux.Handle("GET /{$}", board)
	mux.Handle("GET /dashboard/", board)
	mux.HandleFunc("POST /steps", auth.Require(auth.Operate, h.step))
	mux.HandleFunc("POST /holds", auth.Require(auth.Operate, h.hold))
	mux.HandleFunc("GET /moves/{group}", h.ownership)
	mux.HandleFunc("POST /moves", auth.Require(auth.Operate, h.orderMove))
	mux.HandleFunc("POST /vouch", auth.Require(auth.Operate, h.vouch))
	mux.HandleFunc("GET /backup/{group}", auth.Require(auth.Backup, h.backup))
	mux.HandleFunc("GET /backup/{group}/{backup}/{try}", auth.Require(auth.Backup, h.backupAt))
	mux.HandleFunc("POST /log", auth.Require(auth.Backup, h.log))
	mux.HandleFunc("POST /cut", auth.Require(auth.Backup, h.cut))
	mux.HandleFunc("POST /restore", auth.Require(auth.Operate|auth.Backup, h.restoreStep))
	mux.HandleFunc("POST /compare", auth.Require(auth.Backup, h.compare))
	mux.HandleFunc("GET /keys", auth.Require(auth.Scan, h.notableKeys))
	mux.HandleFunc("GET /load", auth.Require(auth.Operate, h.slotFigures))
	mux.HandleFunc("GET /clients", auth.Require(auth.Operate, h.usage))
	mux.HandleFunc("GET /slowlog", auth.Require(auth.Read|auth.Scan, h.slowCommands))
	mux.HandleFunc("GET /users", auth.Require(auth.Operate, h.users))
	mux.HandleFunc("GET /debug/pprof/", auth.Require(auth.Operate, pprof.Index))
	mux.HandleFunc("GET /debug/pprof/profile", auth.Require(auth.Operate, pprof.Profile))
	mux.HandleFunc("GET /debug/pprof/trace", auth.Require(auth.Operate, pprof.Trace))
	// A browser that remembers the password must not lend it to another site.
	return http.NewCrossOriginProtection().Handler(mux)
}
