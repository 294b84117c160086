package admin

import (
	"cmp"
	"fmt"
	"net/http"
	"slices"

	"github.com/tarrow/holdfast/internal/cluster"
)

// health tells a load balancer whether to send clients here, by the same rule as the slot map.
func (h *handler) health(w http.ResponseWriter, _ *http.Request) {
	topology := h.Node.Topology()
	switch {
	case slices.ContainsFunc(topology.ForClients(), func(n cluster.Node) bool { return n.ID == topology.Self }):
		fmt.Fprintln(w, "healthy")
	case topology.Down[topology.Self]:
		http.Error(w, "this node hears from no other; check the network", http.StatusServiceUnavailable)
	default:
		reason := cmp.Or(h.sample().status.Sickness.Evidence, "it is out of service")
		http.Error(w, "clients should use another node of this zone: "+reason, http.StatusServiceUnavailable)
	}
}
