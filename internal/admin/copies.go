package admin

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"time"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/auth"
	"github.com/tarrow/holdfast/internal/cluster"
)

// maxCopyRequestBytes leaves room for the bounds of a range, which may be clients' keys.
const maxCopyRequestBytes = 8 << 20

func (h *handler) compare(w http.ResponseWriter, r *http.Request) {
	var request api.CopyRequest
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxCopyRequestBytes)).Decode(&request); err != nil {
		http.Error(w, "read the request: "+err.Error(), http.StatusBadRequest)
		return
	}
	topology := h.Node.Topology()
	if !topology.HasGroup(request.Group) {
		http.Error(w, "there is no such group", http.StatusNotFound)
		return
	}
	ctx, cancel := context.WithTimeout(r.Context(), api.CopyLimit)
	defer cancel()
	_ = http.NewResponseController(w).SetWriteDeadline(time.Now().Add(2 * api.CopyLimit)) // without it the usual limit holds
	reply, err := h.answerAboutCopy(ctx, cluster.GroupID(request.Group), request)
	if err != nil {
		http.Error(w, err.Error(), http.StatusConflict)
		return
	}
	if request.Action == api.ReadCopy {
		h.Logger.Info("sent records for a comparison", "group", request.Group, "user", auth.CredentialOf(r).User(), "to", r.RemoteAddr)
	}
	w.Header().Set("Content-Type", "application/json")
	json.NewEncoder(w).Encode(reply)
}

func (h *handler) answerAboutCopy(ctx context.Context, g cluster.GroupID, request api.CopyRequest) (reply api.CopyReply, err error) {
	switch request.Action {
	case api.ProposeComparison:
		reply.Index, err = h.Node.Compare(ctx, g)
	case api.DigestAsItStands:
		reply.Index, err = h.Node.CompareAsItStands(ctx, g)
	case api.ShowCopy:
		reply.Copy = h.Node.Copy(g)
	case api.ReadCopy:
		reply.Page, err = h.Node.CopyRecords(ctx, g, request.Index, request.Keys)
	case api.ReleaseCopy:
		h.Node.ReleaseCopy(g, request.Index)
	default:
		err = fmt.Errorf("there is no action %q", request.Action)
	}
	return reply, err
}
