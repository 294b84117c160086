package sim

import (
	"cmp"
	"log/slog"
	"time"

	"github.com/tarrow/holdfast/internal/auth"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/gateway/compat"
	"github.com/tarrow/holdfast/internal/gateway/pubsub"
	"github.com/tarrow/holdfast/internal/gateway/session"
	"github.com/tarrow/holdfast/internal/kv"
)

var (
	noPasswords = auth.NewUsers(slog.New(slog.DiscardHandler))
	oneGroup    = &session.Cluster{Groups: 1, Slots: cluster.NewSlotTable(func(int) cluster.GroupID { return 0 })}
)

// host is a simulated node as a session sees it: a session.Host that lets anyone in, and is never starved.
type host struct{ k *connection }

func (h host) Submit(request *session.Call) session.Flight {
	f := &flight{connection: h.k, call: h.k.call, request: request}
	f.call.flights++
	h.k.unsubmitted = append(h.k.unsubmitted, f)
	return f
}

func (host) TimeAllowed() time.Duration { return session.AnswerWithin }

func (host) Observe(bool, time.Duration) {}

func (host) Jitter(time.Duration) time.Duration { return 0 }

func (h host) HungUp() bool { return h.k.call.HungUp }

func (host) Backlogged() bool { return false }
func (host) HasUnread() bool  { return false }

func (h host) Close(bool) { h.k.closed = true }

func (h host) Spares() *session.Spares { return &h.k.process.spares }

func (h host) UseAudience(use func(*pubsub.Audience)) { use(&h.k.process.audience) }

func (h host) Wall() time.Time {
	_, wall := h.k.process.readClocks()
	return wall
}

func (h host) Scripts() *kv.Scripts { return &h.k.process.scripts }

// Cluster names no real refuge, since simulated clients choose their nodes at random.
func (h host) Cluster() *session.Cluster {
	if h.k.group == everyGroup {
		known, _ := h.k.process.core.Directory.Snapshot()
		return &session.Cluster{Groups: h.k.node.cluster.Config.Groups, Slots: known.Slots}
	}
	view := *oneGroup
	if h.Redirecting() {
		h.k.node.hadRefuge = true
		view.Redirects = &session.Redirects{To: []string{"refuge:6379"}, Linger: time.Second}
	}
	return &view
}

func (host) Clients(bool) []session.Client { return nil }

func (host) Kill(func(session.Client) bool) int { return 0 }

func (h host) Info() session.Info { return session.Info{Node: h.k.node.Name} }

func (h host) Addresses() (remote, local string) { return "client", h.k.node.Name }

func (h host) Origin() kv.Watcher { return kv.Watcher{Process: uint64(h.k.node.ID)} }

// UseOrphans and NextWatchNumber matter only to the watches of a client that names its library, which none here has.
func (host) UseOrphans(use func(*compat.Orphans)) { use(new(compat.Orphans)) }

func (host) NextWatchNumber() uint64 { return 0 }

// Anyone logs the connection in.
func (h host) Anyone() *auth.Credential {
	if users, name := h.k.node.cluster.options.Users, cmp.Or(h.k.user, auth.DefaultUser); users != nil {
		return users.Check(name, name, auth.ClientPort, "client")
	}
	return noPasswords.Anyone()
}

// NewUsers returns some for Options.Users: those that are named, and the default user, each with every right.
func NewUsers(names ...string) *auth.Users {
	users, listed := auth.NewUsers(slog.New(slog.DiscardHandler)), map[string]auth.User{}
	for _, name := range append(names, auth.DefaultUser) {
		listed[name] = auth.User{Rights: auth.AllRights, Passwords: []auth.Hash{auth.HashOf(name)}}
	}
	users.SetUsers(listed)
	return users
}

func (host) CheckPassword(_, _ string) *auth.Credential { return nil }
