package admin

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/host"
)

// sampleGap is the least time between two looks at the node's state.
const sampleGap = 20 * time.Millisecond

// sample is one look at the node's state, shared by the requests that waited for it.
type sample struct {
	begun  time.Time
	status *api.Status
	json   func() ([]byte, error)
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
	s.status = &api.Status{
		Status: h.Node.Status(), Clients: h.ClientStats(),
		Version: h.Version, Roster: api.Roster(h.Node.Topology().Cluster),
	}
	if s.status.Groups == nil {
		s.status.Groups = []host.GroupStatus{} // a list in JSON, not null
	}
	s.json = sync.OnceValues(func() ([]byte, error) { return json.Marshal(s.status) })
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
	groups := h.sample().status.Groups
	var unready []host.GroupStatus
	for _, g := range groups {
		if !g.Ready {
			unready = append(unready, g)
		}
	}
	if len(unready) == 0 {
		fmt.Fprintln(w, "ready")
		return
	}
	reason := fmt.Sprintf("%d of %d replicas are not ready; group %d: %s", len(unready), len(groups), unready[0].ID, unready[0].Waiting)
	http.Error(w, reason, http.StatusServiceUnavailable)
}

// history takes an age and not a date, because the caller's clock may differ
// from the one that stamped the events.
func (h *handler) history(w http.ResponseWriter, r *http.Request) {
	age, err := time.ParseDuration(cmp.Or(r.URL.Query().Get("age"), "24h"))
	if err != nil {
		http.Error(w, "give age as a duration, such as 10m", http.StatusBadRequest)
		return
	}
	recent := []host.LeaderEvent{}
	for _, event := range h.Node.LeaderEvents() {
		if time.Since(event.Time) <= age {
			recent = append(recent, event)
		}
	}
	w.Header().Set("Content-Type", "application/json")
	json.NewEncoder(w).Encode(recent)
}
