package admin

import (
	"encoding/json"
	"net/http"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/auth"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/heal"
	"github.com/tarrow/holdfast/internal/node"
)

// Orders are the operator's orders that go to every node, and not to a group's leader.
type Orders interface {
	Hold(node.HoldOrder) error
	Vouch([]cluster.GroupID) error
}

func (h *handler) hold(w http.ResponseWriter, r *http.Request) {
	var order node.HoldOrder
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxStepBytes)).Decode(&order); err != nil {
		http.Error(w, "read the hold: "+err.Error(), http.StatusBadRequest)
	} else if err := h.Orders.Hold(order); err != nil {
		http.Error(w, err.Error(), http.StatusConflict)
	} else if order.Purpose != heal.Moving {
		h.Logger.Info("took an operator's hold", "on", order.Subject(), "purpose", order.Purpose, "for", order.For, "release", order.Release, "user", auth.CredentialOf(r).User())
	}
}

func (s scrape) healing(status *api.Status) {
	counts := map[heal.State]float64{}
	for _, repair := range status.Healing {
		counts[repair.State]++
	}
	for _, state := range heal.States() {
		s.with("state", string(state)).gauge("silent_voters", "Silent voters of the groups that this node leads, by what healing does about them.", counts[state])
	}
	s.gauge("holds", "Holds on healing that this node knows of.", float64(len(status.Holds)))
}
