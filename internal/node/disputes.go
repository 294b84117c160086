package node

import (
	"context"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/dispute"
	"github.com/tarrow/holdfast/internal/wire"
)

// Remember masks the hash first, so that no dispute is on record without the mask that it needs.
func (w *world) Remember(g cluster.GroupID, record []byte) {
	m := (*Node)(w).machine(g)
	masked := w.core.Replicas.MayOutvoteFirstLevel(g)
	m.jobs.put(job{task: func() error {
		m.logDispute(dispute.ReadRecord(wire.NewReader(record)))
		if err := unlessDamage(m.data.MaskHash(masked)); err != nil {
			return err
		}
		return m.data.Remember(record)
	}})
}

func (m *machine) logDispute(record dispute.Record) {
	switch logger := m.node.options.Logger; {
	case record.Open() && !m.disputed:
		logger.Error("a group's replicas differ by their state hash or their stored data; nothing is given up until an operator chooses, so run holdfast doctor", "group", m.group)
	case !record.Open() && m.disputed:
		logger.Info("an operator has settled a dispute", "group", m.group, "kept", !record.Rejected)
	}
	m.disputed = record.Open()
}

// GiveUp has the store condemn the data, which it then reports like any that is damaged.
func (w *world) GiveUp(g cluster.GroupID) {
	m := (*Node)(w).machine(g)
	m.jobs.put(job{task: func() error { return m.data.GiveUp() }})
}

// Keep settles a group's dispute in favour of one node's copy, and returns once this node has
// recorded that. It may safely be repeated.
func (n *Node) Keep(ctx context.Context, g cluster.GroupID, kept cluster.NodeID, number uint64) error {
	recorded := make(chan struct{})
	err := n.ask(func() error {
		err := n.core.Replicas.Keep(g, kept, number)
		if err == nil {
			n.machine(g).jobs.put(job{task: func() error { close(recorded); return nil }})
		}
		return err
	})
	if err != nil {
		return err
	}
	select {
	case <-recorded:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
