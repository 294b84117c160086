package admin

import (
	"io"
	"net/http"
	"time"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/kv"
)

func (h *handler) restoreStep(w http.ResponseWriter, r *http.Request) {
	step, err := io.ReadAll(&upload{http.MaxBytesReader(w, r.Body, kv.MaxMoveStep), w, time.Now()})
	if err != nil {
		http.Error(w, "read the step: "+err.Error(), http.StatusBadRequest)
		return
	}
	reply, err := h.TakeRestoreStep(step)
	passOnReply(w, reply, err)
}

// upload is a request's body that may take any time, so long as it keeps moving. The sender's
// buffers hide that from it, so it is told by an interim response every second.
type upload struct {
	body     io.Reader
	response http.ResponseWriter
	toldAt   time.Time
}

func (u *upload) Read(p []byte) (int, error) {
	now, control := time.Now(), http.NewResponseController(u.response)
	_ = control.SetReadDeadline(now.Add(api.UploadStall)) // if these fail, the usual limits hold
	_ = control.SetWriteDeadline(now.Add(api.UploadStall + api.StepLimit))
	if now.Sub(u.toldAt) >= time.Second {
		u.toldAt = now
		u.response.WriteHeader(http.StatusProcessing)
	}
	return u.body.Read(p)
}
