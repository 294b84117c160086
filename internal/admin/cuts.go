package admin

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/entry"
)

// maxCutRequestBytes allows a node to lead every group.
const maxCutRequestBytes = 1 << 20

func (h *handler) cut(w http.ResponseWriter, r *http.Request) {
	var request api.CutRequest
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxCutRequestBytes)).Decode(&request); err != nil {
		http.Error(w, "read the request: "+err.Error(), http.StatusBadRequest)
		return
	}
	ctx, cancel := context.WithTimeout(r.Context(), api.StepLimit)
	defer cancel()
	var reply api.CutReply
	var err error
	switch request.Action {
	case api.PauseWrites:
		reply.Pauses, err = h.Node.PauseWrites(request.Groups, request.Limit)
	case api.MarkCut:
		reply.Claims, err = h.Node.MarkCut(ctx, request.Pauses, request.Cut)
	case api.EndCut:
		err = h.Node.EndCuts(request.Cut.Backup)
	default:
		err = fmt.Errorf("there is no action %q", request.Action)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusConflict)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	json.NewEncoder(w).Encode(reply)
}

// backupAt does not ask whether the group exists, since it may have been removed after the cut.
func (h *handler) backupAt(w http.ResponseWriter, r *http.Request) {
	group, errGroup := strconv.ParseUint(r.PathValue("group"), 10, 16)
	backup, errBackup := strconv.ParseUint(r.PathValue("backup"), 10, 64)
	try, errTry := strconv.ParseUint(r.PathValue("try"), 10, 64)
	if errors.Join(errGroup, errBackup, errTry) != nil {
		http.Error(w, "there is no such group or cut", http.StatusNotFound)
		return
	}
	h.sendBackup(w, r, int(group), func(out io.Writer) error {
		return h.Node.BackupAt(r.Context(), cluster.GroupID(group), entry.Cut{Backup: backup, Try: try}, out)
	})
}
