package admin

import (
	"encoding/json"
	"net/http"
	"strconv"

	"github.com/tarrow/holdfast/internal/auth"
	"github.com/tarrow/holdfast/internal/node"
)

// Moves is how a node asks any group about its slots. Each method returns the group's reply.
type Moves interface {
	AskOwnership(group int) ([]byte, error)
	OrderMove(node.MoveOrder) ([]byte, error)
}

func (h *handler) ownership(w http.ResponseWriter, r *http.Request) {
	group, err := strconv.Atoi(r.PathValue("group"))
	if err != nil {
		http.Error(w, "a group is named by its number", http.StatusBadRequest)
		return
	}
	reply, err := h.Moves.AskOwnership(group)
	passOnReply(w, reply, err)
}

func (h *handler) orderMove(w http.ResponseWriter, r *http.Request) {
	var order node.MoveOrder
	if err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxMoveOrderBytes)).Decode(&order); err != nil {
		http.Error(w, "read the order: "+err.Error(), http.StatusBadRequest)
		return
	}
	h.Logger.Info("an operator moves slots", "order", order, "user", auth.CredentialOf(r).User(), "from", r.RemoteAddr)
	reply, err := h.Moves.OrderMove(order)
	passOnReply(w, reply, err)
}

// maxMoveOrderBytes has room for a table in which each slot is a run.
const maxMoveOrderBytes = 2 << 20

func passOnReply(w http.ResponseWriter, reply []byte, err error) {
	if err != nil {
		http.Error(w, err.Error(), http.StatusConflict)
		return
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Write(reply)
}
