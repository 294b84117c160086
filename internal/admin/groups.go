package admin

import (
	"encoding/json"
	"net/http"

	"github.com/tarrow/holdfast/internal/cluster"
)

const maxGroupsBytes = 64 << 10

func (h *handler) changeGroups(w http.ResponseWriter, r *http.Request) {
	var p cluster.Proposal
	if json.NewDecoder(http.MaxBytesReader(w, r.Body, maxGroupsBytes)).Decode(&p) != nil || !p.IsAboutGroups() || len(p.Groups) == 0 {
		http.Error(w, "the proposal about groups is malformed, or over 64 KiB", http.StatusBadRequest)
	} else if h.proposeChange(w, r, p) {
		h.describe(w, r)
	}
}
