package admin

import (
	"io"
	"net/http"

	"github.com/tarrow/holdfast/internal/kv"
)

func (h *handler) restoreStep(w http.ResponseWriter, r *http.Request) {
	step, err := io.ReadAll(http.MaxBytesReader(w, r.Body, kv.MaxMoveStep))
	if err != nil {
		http.Error(w, "read the step: "+err.Error(), http.StatusBadRequest)
		return
	}
	reply, err := h.TakeRestoreStep(step)
	passOnReply(w, reply, err)
}
