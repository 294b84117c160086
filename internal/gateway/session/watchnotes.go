package session

import (
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/tarrow/holdfast/internal/auth"
	"github.com/tarrow/holdfast/internal/kv"
)

// ioredis's cluster client sends a transaction to whichever node it now has for the slot, wherever
// the WATCH went. So the group is told of its watches, and checks its transactions that come with
// none (kv.Watcher). Other clients lose a watch only with their connection: see orphans.go.

// watchNotes is a session's part of this.
type watchNotes struct {
	noted *kv.Watcher   // of the present transaction, if its group has been told of its watches
	open  []*kv.Watcher // all whose notes have yet to be ended
	// unread is that of an abort which was sent at unreadAt, if no input has followed.
	unread   *kv.Watcher
	unreadAt time.Duration

	opened time.Duration
	// settled says that the client has sent WATCH or EXEC here, so no transaction that begins now continues a watch of an earlier connection.
	settled bool
}

// mayLoseWatches reports whether the client is ioredis or redis-py.
func (s *Session) mayLoseWatches() bool { return s.habit.resendsSingly() }

// mayChangeNodes reports whether the client may be ioredis's cluster client.
func (s *Session) mayChangeNodes() bool { return s.habit == scattersCommands && !s.standalone }

// watcher gives the other clients a Host for each node and library, so that no neighbour's open watch aborts their transactions.
func (s *Session) watcher(slot uint16, number uint64) kv.Watcher {
	node := xxhash.Sum64(s.host.Cluster().Replies["myid"])
	watcher := s.host.Origin().AtNode(node)
	if watcher.Slot, watcher.Number = slot, number; !s.mayChangeNodes() {
		watcher.Host += node + uint64(s.habit)
	}
	return watcher
}

// guard has the group check a transaction, if it may have lost a WATCH.
func (s *Session) guard(t *transaction) {
	slot, writes := t.Target()
	first := !s.settled || t.isFirst
	if s.settled = true; !writes || !s.mayLoseWatches() {
		return
	}
	watcher, orphaned, watched := s.watcher(slot, s.options.ID), false, len(t.watches) > 0
	if first {
		s.host.UseOrphans(func(o *Orphans) { orphaned = o.claim(watcher, s.opened, watched) })
	}
	if orphaned {
		watcher.Process++ // so that this process's own notes count too
	}
	// One with watches of its own is checked only after a fault.
	restarted := first && s.opened-s.options.FirstOpened < reconnectWithin
	if orphaned || s.mayChangeNodes() && !watched || restarted {
		t.Guard(watcher)
	}
}

// watchTask returns the work of a WATCH, which leaves the cluster's reply in w.
func (s *Session) watchTask(w *watch, keys [][]byte) task {
	data := w.data
	s.transaction.isFirst, s.settled = s.transaction.isFirst || !s.settled, true
	// A user who may not write has no transaction to guard, and must not add to the log or abort the writes of others.
	if !s.mayLoseWatches() || !s.credential.Rights().Has(auth.Write) {
		return func(r *request) { s.ask(r, nil, data, func(marks []byte) { s.finishTask(r, w.take(marks)) }) }
	}
	if s.noted != nil && s.noted.Slot != data.Slot { // see forgetFailedWatches
		w.ends, s.noted = s.noted, nil
	}
	if s.noted == nil {
		watcher := s.watcher(data.Slot, s.host.NextWatchNumber())
		s.noted, s.open = &watcher, append(s.open, &watcher)
	}
	note := s.noted.Note(keys)
	// The note takes marks of its own, so the two need no order: both precede the client's next read.
	return func(r *request) {
		var noted, marks []byte
		finish := func() {
			switch {
			case noted == nil || marks == nil:
			case errorWord(marks) == nil && kv.NoteFailed(noted):
				s.finishTask(r, w.take(replyNotNoted))
			default:
				s.finishTask(r, w.take(marks))
			}
		}
		s.ask(r, nil, note, func(reply []byte) { noted = reply; finish() })
		s.ask(r, nil, data, func(reply []byte) { marks = reply; finish() })
	}
}

// attachEndedNotes is called as a request joins the outbox. If it has ended a transaction, the notes
// go once its reply has been sent. Until then a lost connection makes the client send it again, elsewhere.
func (s *Session) attachEndedNotes(r *request) {
	if s.noted != nil && s.transaction == nil {
		r.ends, s.noted = s.noted, nil
	}
}

// endNotes follows the reply that ends a watch. It does not wait for the outcome: a note that stays costs at most a needless refusal, and expires.
func (s *Session) endNotes(r *request) {
	place := slices.Index(s.open, r.ends)
	if place < 0 {
		return // the client had gone
	}
	if s.open = slices.Delete(s.open, place, place+1); kv.IsNull(r.reply) || errorWord(r.reply) != nil {
		s.unread, s.unreadAt = r.ends, s.now
	}
	s.host.Submit(&Call{Request: r.ends.End(), Arrived: s.now})
}

// orphanNotes is for a connection that has ended. If it broke, the client may not have read its last abort, and so may send that transaction again.
func (s *Session) orphanNotes(orderly bool) {
	if s.unread != nil && !orderly && s.now-s.unreadAt < reconnectWithin {
		watcher := s.watcher(s.unread.Slot, s.host.NextWatchNumber())
		s.host.Submit(&Call{Request: watcher.Note(nil), Arrived: s.now})
		s.open = append(s.open, &watcher)
	}
	for _, watcher := range s.open {
		s.host.UseOrphans(func(o *Orphans) { o.add(orphan{*watcher, s.now, orderly}) })
	}
	s.open, s.unread = nil, nil
}
