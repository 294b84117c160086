package replica

import (
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/fifo"
)

// afterSync holds back messages until the writes that they rest on are durable.
type afterSync struct {
	durable uint64 // the last ticket that is on disk
	waiting []heldMessage
}

type heldMessage struct {
	ticket uint64
	Message
}

func (q *afterSync) add(ticket uint64, m Message) {
	q.waiting = append(q.waiting, heldMessage{ticket, m})
}

func (q *afterSync) ready() bool { return len(q.waiting) > 0 && q.waiting[0].ticket <= q.durable }

// next returns the first message that may leave. It skips an acknowledgement that the one
// after it makes needless.
func (q *afterSync) next() (m Message, found bool) {
	for q.ready() {
		m = q.waiting[0].Message
		q.waiting = fifo.Pop(q.waiting)
		if !q.ready() || !supersedes(q.waiting[0].Raft, m.Raft) {
			return m, true
		}
	}
	return Message{}, false
}

func supersedes(next, m *raftpb.Message) bool {
	return isAck(m) && isAck(next) && next.GetTerm() == m.GetTerm() && next.GetIndex() >= m.GetIndex()
}

// forget drops what was meant for an earlier process of a node. The next one
// numbers its campaigns afresh, and could take an old vote for a new one.
func (q *afterSync) forget(id cluster.NodeID) {
	q.waiting = slices.DeleteFunc(q.waiting, func(m heldMessage) bool { return m.Raft.GetTo() == uint64(id) })
}
