package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/auth"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/node"
	"github.com/tarrow/holdfast/internal/replica"
)

const (
	maxStepBytes = 1 << 10
	// backupStall is how long a backup waits for its reader. The snapshot pins
	// disk space, so a reader that has gone must not hold it for ever. It outlasts the reader's own wait for a silent store.
	backupStall = 5 * time.Minute
)

var changeKinds = map[api.Action]replica.ChangeKind{
	api.AddLearner: replica.AddLearner,
	api.Promote:    replica.Promote,
	api.Remove:     replica.Remove,
}

func (h *handler) step(w http.ResponseWriter, r *http.Request) {
	var step api.Step
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxStepBytes)).Decode(&step); err != nil {
		http.Error(w, "read the step: "+err.Error(), http.StatusBadRequest)
		return
	}
	ctx, cancel := context.WithTimeout(r.Context(), api.StepLimit)
	defer cancel()
	if err := h.take(ctx, step); err != nil {
		http.Error(w, err.Error(), http.StatusConflict)
		return
	}
	h.Logger.Info("took an operator's step", "group", step.Group, "action", step.Action, "subject", step.Node, "user", auth.CredentialOf(r).User(), "from", r.RemoteAddr)
}

func (h *handler) take(ctx context.Context, step api.Step) error {
	if step.Action == api.RaiseDirectory {
		return h.Node.RaiseDirectoryLevel(step.Level)
	}
	if step.Action == api.AcceptClock {
		return h.Node.AcceptClock()
	}
	if step.Action == api.FoundCatalog {
		return h.Node.FoundCatalog(ctx, step.Founders)
	}
	topology := h.Node.Topology()
	if !topology.HasGroup(step.Group) {
		return fmt.Errorf("there is no group %d", step.Group)
	}
	group := cluster.GroupID(step.Group)
	if step.Action != api.Keep && topology.MembersOf(group).Index != step.MembersIndex {
		return replica.ErrStalePlan // the leader checks again as it proposes a change
	}
	if step.Action == api.ServeWithoutClaims {
		return h.Node.ServeWithoutClaims(group)
	}
	if step.Action == api.RaiseLevel {
		return h.Node.RaiseLevel(ctx, group, step.Level, step.Force)
	}
	if step.Action == api.MoveLeader && step.Node == "" {
		return h.Node.MoveLeader(ctx, group, 0)
	}
	subject, err := topology.Named(step.Node)
	if err != nil {
		return err
	}
	if step.Action == api.MoveLeader {
		return h.Node.MoveLeader(ctx, group, subject.ID)
	}
	if step.Action == api.Keep {
		return h.Node.Keep(ctx, group, subject.ID, step.Dispute)
	}
	kind, known := changeKinds[step.Action]
	if !known {
		return fmt.Errorf("there is no action %q", step.Action)
	}
	return h.Node.Change(ctx, group, replica.Change{Kind: kind, Node: subject.ID, After: step.MembersIndex, Force: step.Force})
}

func (h *handler) backup(w http.ResponseWriter, r *http.Request) {
	group, err := strconv.Atoi(r.PathValue("group"))
	if err != nil || !h.Node.Topology().HasGroup(group) || group == api.CatalogID {
		http.Error(w, "there is no such group", http.StatusNotFound)
		return
	}
	h.sendBackup(w, r, group, func(out io.Writer) error { return h.Node.Backup(r.Context(), cluster.GroupID(group), out) })
}

func (h *handler) sendBackup(w http.ResponseWriter, r *http.Request, group int, write func(io.Writer) error) {
	w.Header().Set("Content-Type", "application/octet-stream")
	out := &stream{ctx: r.Context(), response: w}
	switch err := write(out); {
	case err == nil:
		h.Logger.Info("sent a backup", "group", group, "user", auth.CredentialOf(r).User(), "to", r.RemoteAddr)
	case errors.Is(err, node.ErrNoCut):
		http.Error(w, err.Error(), http.StatusGone)
	case !out.begun:
		http.Error(w, err.Error(), http.StatusConflict)
	default:
		h.Logger.Warn("a backup broke off", "group", group, "to", r.RemoteAddr, "error", err)
		// The 200 is already sent. Breaking the connection keeps the reader
		// from taking a part for the whole.
		panic(http.ErrAbortHandler)
	}
}

func (h *handler) users(w http.ResponseWriter, _ *http.Request) {
	w.Header().Set("Content-Type", "application/json")
	json.NewEncoder(w).Encode(h.Users.Usage())
}

// stream is a response that may take any time, so long as it keeps moving.
type stream struct {
	ctx      context.Context // ends if the reader's password is removed
	response http.ResponseWriter
	begun    bool
}

func (s *stream) Write(p []byte) (int, error) {
	if err := s.ctx.Err(); err != nil {
		return 0, err
	}
	s.begun = true
	if err := http.NewResponseController(s.response).SetWriteDeadline(time.Now().Add(backupStall)); err != nil {
		return 0, err
	}
	return s.response.Write(p)
}
