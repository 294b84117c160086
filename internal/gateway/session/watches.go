package session

import (
	"github.com/cespare/xxhash/v2"

	"github.com/tarrow/holdfast/internal/auth"
	"github.com/tarrow/holdfast/internal/gateway/compat"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/resp"
)

// watchHost is a session as a compat.Host.
type watchHost struct{ s *Session }

func (h watchHost) Client() *compat.Client               { return &h.s.client }
func (h watchHost) NextWatchNumber() uint64              { return h.s.host.NextWatchNumber() }
func (h watchHost) UseOrphans(use func(*compat.Orphans)) { h.s.host.UseOrphans(use) }
func (h watchHost) Send(data kv.Request)                 { h.s.host.Submit(&Call{Request: data, Arrived: h.s.now}) }

func (h watchHost) Origin() (_ kv.Watcher, node uint64) {
	return h.s.host.Origin(), xxhash.Sum64(h.s.host.Cluster().Replies["myid"])
}

// beginWatches is called for each WATCH and EXEC, and reports whether that is the connection's first of either.
func (s *Session) beginWatches() (first bool) {
	if first = s.watches == nil; first {
		s.watches = compat.NewWatches(watchHost{s}, s.options.ID, s.opened, s.options.FirstOpened)
	}
	return first
}

// watchTask returns the work of a WATCH, which leaves the cluster's reply in w.
func (s *Session) watchTask(w *watch, keys [][]byte) task {
	data := w.data
	s.transaction.isFirst = s.beginWatches() || s.transaction.isFirst
	// A user who may not write has no transaction to guard, and must not add to the log or abort the writes of others.
	if !s.client.MayLoseWatches() || !s.credential.Rights().Has(auth.Write) {
		return func(r *request) { s.ask(r, nil, data, func(marks []byte) { s.finishTask(r, w.take(marks)) }) }
	}
	var note kv.Request
	note, w.ends = s.watches.Note(data.Slot, keys)
	// The note takes marks of its own, so the two need no order: both precede the client's next read.
	return func(r *request) {
		var noted, marks []byte
		finish := func() {
			switch {
			case noted == nil || marks == nil:
			case resp.ErrorWord(marks) == nil && kv.NoteFailed(noted):
				s.finishTask(r, w.take(replyNotNoted))
			default:
				s.finishTask(r, w.take(marks))
			}
		}
		s.ask(r, nil, note, func(reply []byte) { noted = reply; finish() })
		s.ask(r, nil, data, func(reply []byte) { marks = reply; finish() })
	}
}
