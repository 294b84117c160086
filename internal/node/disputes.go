package node

import (
	"context"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/dispute"
	"github.com/tarrow/holdfast/internal/wire"
)

func (w *world) Remember(g cluster.GroupID, record []byte) {
	m := (*Node)(w).machine(g)
	m.jobs.put(job{task: func() error {
		m.logDispute(dispute.ReadRecord(wire.NewReader(record)))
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

func (w *world) StoreBallot(g cluster.GroupID, ballot dispute.Ballot) {
	m := (*Node)(w).machine(g)
	m.jobs.put(job{task: func() error {
		err := m.data.StoreBallot(ballot)
		if err == nil {
			m.node.post(func() { w.core.Replicas.BallotStored(g, ballot) })
		}
		return err
	}})
}

// Keep settles the dispute of a group that this node leads in favour of one node's copy, and returns
// once a quorum has stored that verdict. It may safely be repeated.
func (n *Node) Keep(ctx context.Context, g cluster.GroupID, kept cluster.NodeID, number uint64) error {
	return n.until(ctx, func() (bool, error) { return n.core.Replicas.Keep(g, kept, number) })
}
