package dashboard

import (
	"encoding/json"
	"net/http"
)

// notableKeys gathers the names of keys with the viewer's own password, so every node judges
// that by its own users. Nothing is kept for the next viewer.
func (o Options) notableKeys(w http.ResponseWriter, r *http.Request) {
	user, password, _ := r.BasicAuth()
	keys, _, err := o.Client.As(user, password).NotableKeys(r.Context(), o.Cluster().Nodes)
	if err != nil {
		http.Error(w, err.Error(), http.StatusForbidden)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	w.Header().Set("Cache-Control", "no-store")
	json.NewEncoder(w).Encode(keys)
}
