package session

import (
	"github.com/tarrow/holdfast/internal/auth"
	"github.com/tarrow/holdfast/internal/kv"
)

// ioredis's cluster client sends a transaction to whichever node it now has for the slot, wherever
// the WATCH went. So the group is told of its watches, and checks its transactions that come with
// none (kv.Watcher).

// mayLoseWatches reports whether the client may be ioredis's cluster client.
func (s *Session) mayLoseWatches() bool { return s.habit == scattersCommands && !s.standalone }

func (s *Session) watcher(number uint64) kv.Watcher {
	watcher := s.host.Origin()
	watcher.Number = number
	return watcher
}

// watchTask returns the work of a WATCH, which leaves the cluster's reply in w.
func (s *Session) watchTask(w *watch, keys [][]byte) task {
	data := w.data
	// A user who may not write has no transaction to guard, and must not add to the log or abort the writes of others.
	if !s.mayLoseWatches() || !s.credential.Rights().Has(auth.Write) {
		return func(r *request) { s.ask(r, nil, data, func(marks []byte) { s.finishTask(r, w.take(marks)) }) }
	}
	if s.noted == nil {
		watcher := s.watcher(s.host.NextWatchNumber())
		watcher.Slot, s.noted = data.Slot, &watcher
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

// endNotes does not wait for the outcome. A note that stays costs at most a needless refusal, and expires.
func (s *Session) endNotes(watcher *kv.Watcher) {
	s.host.Submit(&Call{Request: watcher.End(), Arrived: s.now})
}
