package gateway

import (
	"net"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/tarrow/holdfast/internal/auth"
	"github.com/tarrow/holdfast/internal/kv"
)

// ioredis's cluster client sends a transaction to whichever node it now has for the slot, wherever
// the WATCH went. So the group is told of its watches, and checks its transactions that come with
// none (kv.Watcher).

// watchNumbers tells the watches of one Gateway from each other, and from those of any other.
type watchNumbers struct {
	process uint64
	last    atomic.Uint64
}

// mayLoseWatches reports whether the client may be ioredis's cluster client. Only the reader may call it.
func (c *connection) mayLoseWatches() bool { return c.habit == scattersCommands && !c.standalone }

func (c *connection) watcher(number uint64) kv.Watcher {
	host, _, _ := net.SplitHostPort(c.socket.RemoteAddr().String())
	return kv.Watcher{Host: xxhash.Sum64String(host), Process: c.gateway.watchNumbers.process, Number: number}
}

// watchTask returns the work of a WATCH, which leaves the Backend's reply in w.
func (c *connection) watchTask(w *watch, keys [][]byte) func() []byte {
	g, data, arrived := c.gateway, w.data, c.arrived
	// A user who may not write has no transaction to guard, and must not add to the log or abort the writes of others.
	if !c.mayLoseWatches() || !c.credential.Load().Rights().Has(auth.Write) {
		return func() []byte { return w.take(g.askSlot(data, arrived)) }
	}
	if c.noted == nil {
		watcher := c.watcher(g.watchNumbers.last.Add(1))
		watcher.Slot, c.noted = data.Slot, &watcher
	}
	note := c.noted.Note(keys)
	// The note takes marks of its own, so the two need no order: both precede the client's next read.
	return func() []byte {
		noted := g.ask(nil, note, arrived)
		marks := g.askSlot(data, arrived)
		if reply := <-noted; errorWord(marks) == nil && kv.NoteFailed(reply) {
			return w.take(replyNotNoted)
		}
		return w.take(marks)
	}
}

// attachEndedNotes is called as a request joins the outbox. If it has ended a transaction, the notes
// go once its reply has been sent. Until then a lost connection makes the client send it again, elsewhere.
func (c *connection) attachEndedNotes(r *request) {
	if c.noted != nil && c.transaction == nil {
		r.ends, c.noted = c.noted, nil
	}
}

func notesEndedBy(replies *request) (ended []*kv.Watcher) {
	for r := replies; r != nil; r = r.next {
		if r.ends != nil {
			ended = append(ended, r.ends)
		}
	}
	return ended
}

// endNotes does not wait for the outcome. A note that stays costs at most a needless refusal, and expires.
func (g *Gateway) endNotes(ended []*kv.Watcher) {
	for _, watcher := range ended {
		g.ask(nil, watcher.End(), g.now())
	}
}
