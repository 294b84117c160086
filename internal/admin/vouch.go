package admin

import (
	"encoding/json"
	"net/http"

	"github.com/tarrow/holdfast/internal/auth"
	"github.com/tarrow/holdfast/internal/cluster"
)

// maxVouchBytes has room for the ID of every group.
const maxVouchBytes = 8 * cluster.Slots

func (h *handler) vouch(w http.ResponseWriter, r *http.Request) {
	var groups []cluster.GroupID
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxVouchBytes)).Decode(&groups); err != nil {
		http.Error(w, "read the groups: "+err.Error(), http.StatusBadRequest)
		return
	}
	h.Logger.Warn("an operator vouches for replicas", "groups", groups, "user", auth.CredentialOf(r).User(), "from", r.RemoteAddr)
	if err := h.Orders.Vouch(groups); err != nil {
		http.Error(w, err.Error(), http.StatusConflict)
	}
}
