package compat

import (
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/kv"
)

// ioredis's cluster client sends a transaction to whichever node it now has for the slot, wherever
// the WATCH went. So the group is told of its watches, and checks its transactions that come with
// none (kv.Watcher). Other clients lose a watch only with their connection: see orphans.go.

// Host is a session as its Watches see it.
type Host interface {
	Client() *Client
	// Origin returns the Host and Process by which groups know where a watch comes from, and a hash of the node's name.
	Origin() (_ kv.Watcher, node uint64)
	// NextWatchNumber returns a number that no other watch of this process has.
	NextWatchNumber() uint64
	// UseOrphans lends those that all the node's sessions share, to one at a time.
	UseOrphans(func(*Orphans))
	// Send makes a call, and drops its result.
	Send(kv.Request)
}

// Watches is a session's part of this. One that has sent neither WATCH nor EXEC has nil, which HasNotes, NoteInput and Orphan take.
type Watches struct {
	host   Host
	id     uint64
	opened time.Duration
	// restarted says that the connection was opened soon after the process's first.
	restarted bool

	noted *kv.Watcher   // of the present transaction, if its group has been told of its watches
	open  []*kv.Watcher // all whose notes have yet to be ended
	// unread is that of an abort which was sent at unreadAt, if no input has followed.
	unread   *kv.Watcher
	unreadAt time.Duration
}

// NewWatches takes the connection's ID, and the times at which it and the process's first were opened.
func NewWatches(host Host, id uint64, opened, firstOpened time.Duration) *Watches {
	return &Watches{host: host, id: id, opened: opened, restarted: opened-firstOpened < reconnectWithin}
}

// watcher gives the other clients a Host for each node and library, so that no neighbour's open watch aborts their transactions.
func (w *Watches) watcher(slot uint16, number uint64) kv.Watcher {
	origin, node := w.host.Origin()
	watcher, client := origin.AtNode(node), w.host.Client()
	if watcher.Slot, watcher.Number = slot, number; !client.MayChangeNodes() {
		watcher.Host += node + uint64(client.habit)
	}
	return watcher
}

// Guard has the group check a transaction, if it may have lost a WATCH. Only the connection's first can continue a watch of an earlier one.
func (w *Watches) Guard(t *kv.Transaction, first, watched bool) {
	req, client := t.Outline(), w.host.Client()
	if !req.Write || !client.MayLoseWatches() {
		return
	}
	watcher, orphaned := w.watcher(req.Slot, w.id), false
	if first {
		w.host.UseOrphans(func(o *Orphans) { orphaned = o.claim(watcher, w.opened, watched) })
	}
	if orphaned {
		watcher.Process++ // so that this process's own notes count too
	}
	// One with watches of its own is checked only after a fault.
	if orphaned || client.MayChangeNodes() && !watched || first && w.restarted {
		t.Guard(watcher)
	}
}

// Note returns the request that tells a group of a WATCH. It also returns any notes that the WATCH ends, as
// Detach does: those of another slot, whose watches have all failed.
func (w *Watches) Note(slot uint16, keys [][]byte) (note kv.Request, ended *kv.Watcher) {
	if w.noted != nil && w.noted.Slot != slot {
		ended = w.Detach()
	}
	if w.noted == nil {
		watcher := w.watcher(slot, w.host.NextWatchNumber())
		w.noted, w.open = &watcher, append(w.open, &watcher)
	}
	return w.noted.Note(keys), ended
}

// HasNotes reports whether Detach would return any.
func (w *Watches) HasNotes() bool { return w != nil && w.noted != nil }

// Detach returns the notes of a transaction that has ended. They are for End, once the reply
// has been sent. Until then a lost connection makes the client send the transaction again, elsewhere.
func (w *Watches) Detach() (ended *kv.Watcher) {
	ended, w.noted = w.noted, nil
	return ended
}

// End does not wait for the outcome: a note that stays costs at most a needless refusal, and expires.
func (w *Watches) End(notes *kv.Watcher, aborted bool, now time.Duration) {
	place := slices.Index(w.open, notes)
	if place < 0 {
		return // the client had gone
	}
	if w.open = slices.Delete(w.open, place, place+1); aborted {
		w.unread, w.unreadAt = notes, now
	}
	w.host.Send(notes.End())
}

// NoteInput says that the client has sent more, and so has read its last abort.
func (w *Watches) NoteInput() {
	if w != nil {
		w.unread = nil
	}
}

// Orphan is for a connection that has ended. If it broke, the client may not have read its last abort, and so may send that transaction again.
func (w *Watches) Orphan(orderly bool, now time.Duration) {
	if w == nil {
		return
	}
	if w.unread != nil && !orderly && now-w.unreadAt < reconnectWithin {
		watcher := w.watcher(w.unread.Slot, w.host.NextWatchNumber())
		w.host.Send(watcher.Note(nil))
		w.open = append(w.open, &watcher)
	}
	for _, watcher := range w.open {
		w.host.UseOrphans(func(o *Orphans) { o.add(orphan{*watcher, now, orderly}) })
	}
	w.open, w.unread = nil, nil
}
