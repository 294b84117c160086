package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/fifo"
	"github.com/tarrow/holdfast/internal/guard"
)

// afterSync holds back messages until the writes that they rest on are durable.
type afterSync struct {
	durable uint64 // the last ticket that is on disk
	waiting []heldMessage
}

type heldMessage struct {
	fields
	ticket, campaign uint64
	trust            guard.Trust
}

func (q *afterSync) ready() bool { return len(q.waiting) > 0 && q.waiting[0].ticket <= q.durable }

// next returns the first message that may leave. It skips an acknowledgement that the one
// after it makes needless.
func (q *afterSync) next() (m heldMessage, found bool) {
	for q.ready() {
		m = q.waiting[0]
		q.waiting = fifo.Pop(q.waiting)
		if !q.ready() || !q.waiting[0].supersedes(&m.fields) {
			return m, true
		}
	}
	return m, false
}

func (f *fields) isAck() bool { return f.kind == raftpb.MsgAppResp && !f.reject }

func (f *fields) supersedes(m *fields) bool {
	return m.isAck() && f.isAck() && f.term == m.term && f.index >= m.index
}

// forget drops what was meant for an earlier process of a node. The next one
// numbers its campaigns afresh, and could take an old vote for a new one.
func (q *afterSync) forget(id cluster.NodeID) {
	q.waiting = slices.DeleteFunc(q.waiting, func(m heldMessage) bool { return m.to == uint64(id) })
}
