package admin

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/node"
)

// sampleGap is the least time between two looks at the node's state.
const sampleGap = 20 * time.Millisecond

// confirmationTime is how long after the first look /readyz waits for a node to learn which replicas belong on
// it. In a large cluster that look is what makes it ask. It is under the usual timeout of a probe.
const confirmationTime = 750 * time.Millisecond

// sample is one look at the node's state, shared by the requests that waited for it.
type sample struct {
	begun   time.Time
	isEarly bool // within confirmationTime of the first
	status  *api.Status
	// These encode status, once.
	json, metrics func() ([]byte, error)
}

// sample returns the node's state as of some moment after the call began, so a
// caller always sees its own earlier step. Taking it interrupts the node's
// loop and needs no password, so a flood of callers shares a few samples.
func (h *handler) sample() *sample {
	called := time.Now()
	h.sampling.Lock()
	defer h.sampling.Unlock()
	if h.latest.begun.After(called) {
		return h.latest
	}
	time.Sleep(sampleGap - time.Since(h.latest.begun))
	s := &sample{begun: time.Now()}
	h.firstLook = cmp.Or(h.firstLook, s.begun)
	s.isEarly = s.begun.Sub(h.firstLook) < confirmationTime
	s.status = &api.Status{
		Status: h.Node.Status(), Clients: h.ClientStats(), Secrets: h.Secrets(), HistoryAge: h.historyAge(),
		Version: h.Version, Uptime: time.Since(h.started), Roster: api.Roster(h.Node.Topology().Cluster), Notify: h.Node.Topology().Cluster.Notify.String(),
	}
	if h.DroppedLogLines != nil {
		s.status.DroppedLogLines = h.DroppedLogLines()
	}
	if s.status.Groups == nil {
		s.status.Groups = []core.GroupStatus{} // a list in JSON, not null
	}
	s.json = sync.OnceValues(func() ([]byte, error) { return json.Marshal(s.status) })
	s.metrics = sync.OnceValues(func() ([]byte, error) { return h.renderMetrics(s.status) })
	h.latest = s
	return s
}

func (h *handler) status(w http.ResponseWriter, _ *http.Request) {
	text, err := h.sample().json()
	if err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	w.Write(text)
}

func (h *handler) ready(w http.ResponseWriter, _ *http.Request) {
	s := h.sample()
	for s.isEarly && s.status.Unready != "" {
		s = h.sample()
	}
	// The topology is taken second, so that it has every group that the status vouches for.
	if reason := whyUnready(s.status, h.Node.Topology()); reason != "" {
		http.Error(w, reason, http.StatusServiceUnavailable)
		return
	}
	fmt.Fprintln(w, "ready")
}

func whyUnready(status *api.Status, topology *node.Topology) string {
	if topology.Incomplete {
		return "no peer has yet said which replicas belong here; check that every node has the new cluster file"
	}
	// A replica that ought to be here and is not, is not ready either.
	waiting := map[cluster.GroupID]string{}
	for group, members := range topology.AllGroups() {
		if members.Has(topology.Self) {
			waiting[group] = "its replica is not running"
		}
	}
	replicas := status.Groups
	if status.Catalog != nil {
		replicas = append(slices.Clip(replicas), *status.Catalog)
	}
	for _, g := range replicas {
		switch id := cluster.GroupID(g.ID); {
		case !g.Ready:
			waiting[id] = g.Waiting
		case g.Dispute != nil && !g.Dispute.Answers: // so that the rollout of a faulty release stops at its first node
			waiting[id] = "its copy differs from the others; see holdfast doctor"
		default:
			delete(waiting, id)
		}
	}
	// A group that is still being added serves nothing, and may never get a leader.
	maps.DeleteFunc(waiting, func(id cluster.GroupID, _ string) bool {
		return id != cluster.CatalogID && int(id) >= topology.Cluster.Groups && topology.HasGroup(int(id)) && !topology.TakesSlots(id)
	})
	switch {
	case len(waiting) > 0:
		first := slices.Min(slices.Collect(maps.Keys(waiting)))
		return fmt.Sprintf("replicas not ready: %d; %s: %s", len(waiting), first.Title(), waiting[first])
	case topology.Down[topology.Self]:
		return "this node hears from no other, so it can pass on no request; check the network"
	}
	return status.Unready
}

// history takes an age and not a date, because the caller's clock may differ
// from the one that stamped the events.
func (h *handler) history(w http.ResponseWriter, r *http.Request) {
	age, err := time.ParseDuration(cmp.Or(r.URL.Query().Get("age"), "24h"))
	if err != nil {
		http.Error(w, "give age as a duration, such as 10m", http.StatusBadRequest)
		return
	}
	// One event is encoded at a time, so that a slow reader holds little.
	w.Header().Set("Content-Type", "application/json")
	io.WriteString(w, "[")
	encoder, separator := json.NewEncoder(w), ""
	for _, event := range h.Node.LeaderEvents() {
		if time.Since(event.Time) <= age {
			io.WriteString(w, separator)
			if separator = ","; encoder.Encode(event) != nil {
				return
			}
		}
	}
	io.WriteString(w, "]\n")
}
