package node

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/level"
)

// MoveOrder begins a move of slots, aborts one, or mends the slots.
type MoveOrder struct {
	From int `json:"from"`
	// Epoch is that of the source's record. The order does nothing if the record has another by now.
	Epoch uint64 `json:"epoch"`
	Abort bool   `json:"abort,omitempty"`

	To    int    `json:"to"`
	Slots string `json:"slots,omitempty"`
	// Rate is in bytes a second. Zero is no bound.
	Rate int64 `json:"rate,omitempty"`

	// Mend makes it kv.HaltMoves at a new Epoch or, with a Table, kv.AssignSlots.
	Mend  bool                `json:"mend,omitempty"`
	Table []cluster.SlotRange `json:"table,omitempty"`
}

// These bound a move's rate. At a lower one it could be taken to have stalled.
const LeastMoveRate, MostMoveRate = 100_000, 1_000_000_000_000

// AskOwnership returns a group's reply to kv.AskOwnership.
func (n *Node) AskOwnership(group int) ([]byte, error) {
	config := n.Topology().Cluster
	if err := config.CheckGroup(group); err != nil {
		return nil, err
	}
	return n.replyOf(cluster.GroupID(group), kv.AskOwnership(cluster.GroupID(group), config.Groups)), nil
}

// OrderMove passes an order to the source, and returns its reply.
func (n *Node) OrderMove(order MoveOrder) ([]byte, error) {
	topology := n.Topology()
	if err := cmp.Or(topology.Cluster.CheckGroup(order.From), n.checkMoveLevel()); err != nil {
		return nil, err
	}
	h := kv.Handover{From: cluster.GroupID(order.From), Groups: topology.Cluster.Groups, Move: kv.Move{To: cluster.GroupID(order.To), Epoch: order.Epoch, Rate: order.Rate}}
	switch {
	case order.Mend && order.Table == nil:
		return n.replyOf(h.From, kv.HaltMoves(h.From, h.Groups, order.Epoch)), nil
	case order.Mend:
		return n.replyOf(h.From, kv.AssignSlots(h.From, order.Epoch, order.Table)), nil
	case order.Abort:
		return n.replyOf(h.From, h.Abort("an operator aborted it")), nil
	}
	var err error
	h.Slots, err = cluster.ParseSlots(order.Slots)
	switch err = cmp.Or(err, topology.Cluster.CheckGroup(order.To)); {
	case err != nil:
		return nil, err
	case order.Rate != 0 && order.Rate < LeastMoveRate || order.Rate > MostMoveRate:
		return nil, fmt.Errorf("a move's rate must be zero, or from %d to %d bytes a second", LeastMoveRate, MostMoveRate)
	case !topology.TakesSlots(h.To):
		return nil, fmt.Errorf("group %d takes no slots, since it is still being added", order.To)
	}
	return n.replyOf(h.From, h.Begin()), nil
}

// checkMoveLevel makes sure that every node can follow a slot, since none raises its directory before they all run this program.
func (n *Node) checkMoveLevel() error {
	if n.store.Level() < level.Fourth {
		return kv.ErrNoMoves
	}
	return nil
}

func (n *Node) replyOf(g cluster.GroupID, req kv.Request) []byte {
	replies := make(chan []byte, 1)
	n.Submit(&Call{Group: &g, Request: req, Done: func(reply []byte) { replies <- bytes.Clone(reply) }})
	return <-replies
}
