package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// raftNode is Raft, and knows whether it can have any work. A replica asks that several times
// in a turn, and Raft's own answer touches a dozen objects.
type raftNode struct {
	node *raft.RawNode
	// stirred is set by every input, and cleared once all the work has been taken.
	stirred bool
}

func (n *raftNode) stir() *raft.RawNode {
	n.stirred = true
	return n.node
}

func (n *raftNode) Step(m *raftpb.Message) error { return n.stir().Step(m) }
func (n *raftNode) Propose(data []byte) error    { return n.stir().Propose(data) }
func (n *raftNode) ProposeConfChange(c *raftpb.ConfChange) error {
	return n.stir().ProposeConfChange(c)
}
func (n *raftNode) ApplyConfChange(c *raftpb.ConfChange) { n.stir().ApplyConfChange(c) }
func (n *raftNode) Campaign() error                      { return n.stir().Campaign() }
func (n *raftNode) ForgetLeader() error                  { return n.stir().ForgetLeader() }

func (n *raftNode) HasReady() bool                { return n.node.HasReady() }
func (n *raftNode) Ready() raft.Ready             { return n.node.Ready() }
func (n *raftNode) BasicStatus() raft.BasicStatus { return n.node.BasicStatus() }
