package gateway

import (
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/resp"
)

// Commands that wait for the same slot travel together, as one transaction.
// One at a time, each would cost a round of consensus, and a long pipeline
// would run out of time on a healthy cluster.
const (
	maxBatch          = 256
	maxBatchableBytes = 4 << 10
	// batchReplyBytes keeps a batch from holding up the group's other clients.
	batchReplyBytes = 256 << 10
)

// keepForBatch copies a command if it may come to travel in a batch. ONCE may
// not, because its ID would then stand for the whole batch.
func (c *connection) keepForBatch(args [][]byte, data *kv.Request) [][]byte {
	c.mu.Lock()
	alone := c.unanswered == 0
	c.mu.Unlock()
	if alone || data.Once || len(data.Body) > maxBatchableBytes {
		return nil
	}
	kept, all := make([][]byte, len(args)), slices.Concat(args...)
	for i, arg := range args {
		kept[i], all = all[:len(arg)], all[len(arg):]
	}
	return kept
}

// board fills a flight from the requests that wait for its slot.
func (c *connection) board(f *flight, now time.Duration) {
	var commands [][][]byte
	for f.waiting.head != nil && len(commands) < maxBatch {
		r := f.waiting.head
		if !c.mayStart(r, now) {
			f.waiting.pop()
			continue
		}
		if r.args == nil && f.aboard.head != nil {
			break
		}
		r.state, f.call.Request = started, r.data
		if f.aboard.push(f.waiting.pop()); r.args == nil {
			break
		}
		if commands = append(commands, r.args); (len(commands)+1)*f.replySize > batchReplyBytes {
			break
		}
	}
	f.commands = commands
}

// launch hands a flight to the Backend, which may land it before returning.
func (c *connection) launch(f *flight) {
	if len(f.commands) > 1 {
		// Neither step can fail: each command has passed kv.Prepare, they share a
		// slot, and together they are far below a transaction's limits.
		var batch kv.Transaction
		for _, args := range f.commands {
			batch.Queue(args)
		}
		f.call.Request, _ = batch.Exec()
	}
	backend := c.gateway.backend
	f.call.Group = backend.Topology().Cluster.GroupOf(int(f.slot))
	f.call.Done = func(reply []byte) { c.landed(f, reply) }
	backend.Submit(&f.call)
}

// answerBatch gives each request of a batch the reply it would have had alone.
func (c *connection) answerBatch(f *flight, reply []byte) {
	word := errorWord(reply)
	switch string(word) {
	case "":
		for element := range resp.Elements(reply) {
			c.answer(f.aboard.pop(), element)
		}
	case "ERR", "OOM":
		// Nothing was applied, and the fault need not be every command's.
		for r := f.aboard.head; r != nil; r = r.behind {
			if r.state == started {
				r.state, r.args = waiting, nil
			}
		}
		if f.aboard.tail.behind = f.waiting.head; f.waiting.head != nil {
			f.aboard.tail = f.waiting.tail
		}
		f.waiting, f.aboard = f.aboard, queue{}
	default:
		for f.aboard.head != nil {
			if r := f.aboard.pop(); string(word) == "UNKNOWN" && !r.data.Write {
				c.answer(r, replyReadLate)
			} else {
				c.answer(r, reply)
			}
		}
	}
}
