package kv

import (
	"encoding/binary"
	"math"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/resp"
)

// Some clients send WATCH to one node and the transaction to another, where it looks like one
// that never had a WATCH. The first node may have died, so only the group can connect the two.
// From the third level on, it keeps a note of each such WATCH until its transaction has ended.
// It refuses an unwatched transaction if the same host has a note in the same slot, made through
// another node, and a key of that note has changed. From the fifth level on it also aborts one that has
// watched other keys since, but only for a note of the same node.
//
// The transaction may be that of another client on the host. So a refusal leaves the note for its
// owner, and is not repeated for the same connection, whose application has now been told.

const (
	noteRetention = int64(10 * time.Minute / time.Millisecond)
	// maxNoteBytes bounds a slot's notes together. The oldest make room: see storeNotes.
	maxNoteBytes = 16 << 10
	// maxNotedBytes bounds the keys and marks of one note. Keys that do not fit count as changed.
	maxNotedBytes = 1 << 10

	// guardMark stands beside a Watcher in a transaction's watches. To the earlier levels that
	// is a key which was absent at the last version that there can be, and so is unchanged.
	guardMark mark = -math.MaxInt64
)

// These commands are made by a Watcher; clients cannot send them as they are.
var (
	noteWatchSpec = writes("notewatch", -2, noteWatch)
	endWatchSpec  = writes("endwatch", 2, endWatch)
)

// Watcher says where a WATCH or a transaction comes from.
type Watcher struct {
	Slot uint16
	// Host is the same for all of a client's connections, and Process for all of one running node's.
	Host, Process uint64
	// Number tells apart a process's watches or, in Transaction.Guard, its connections.
	Number uint64
}

// AtNode puts a hash of the node's name in the upper half of Process, so that a group can tell the processes of one node from others.
func (w Watcher) AtNode(name uint64) Watcher {
	w.Process = name<<32 | w.Process>>33 // the spare bit keeps Process+1 at that node
	return w
}

const watcherSize = 2 + 3*8

func (w Watcher) encode() []byte {
	b := binary.BigEndian.AppendUint16(nil, w.Slot)
	for _, field := range [...]uint64{w.Host, w.Process, w.Number} {
		b = binary.BigEndian.AppendUint64(b, field)
	}
	return b
}

func decodeWatcher(b []byte) (_ Watcher, ok bool) {
	if len(b) != watcherSize {
		return Watcher{}, false
	}
	order := binary.BigEndian
	return Watcher{order.Uint16(b), order.Uint64(b[2:]), order.Uint64(b[10:]), order.Uint64(b[18:])}, true
}

// Note returns the write that notes a WATCH of some keys. NoteFailed judges its reply.
func (w Watcher) Note(keys [][]byte) Request {
	size := 0
	for _, key := range keys {
		size += len(key) + markSize + 2*itemOverhead
	}
	if size > maxNotedBytes {
		keys = nil
	}
	return w.request(&noteWatchSpec, keys)
}

// NoteFailed reports whether a group that keeps notes may lack this one.
func NoteFailed(reply []byte) bool {
	return reply[0] == byte(resp.Error) && !slices.Equal(reply, errorReply(errMalformed))
}

// End returns the write that removes the Watcher's notes.
func (w Watcher) End() Request { return w.request(&endWatchSpec, nil) }

func (w Watcher) request(spec *Spec, keys [][]byte) Request {
	encoded := w.encode()
	body := appendItem(appendItem(nil, spec.Name), encoded)
	for _, key := range keys {
		body = appendItem(body, key)
	}
	// It changes no key, so no read need wait for it. An empty list would stand for every key.
	return Request{Slot: w.Slot, Write: true, Scope: NamedKeys, Keys: []uint32{keyspace.Hash(encoded)}, Body: body}
}

// Guard has the group check a transaction against its notes, if it writes. It must precede Watched.
// Below the fifth level, one that has watches of its own is not checked.
func (t *Transaction) Guard(w Watcher) {
	if w.Slot = t.Outline().Slot; t.request.Write {
		t.watches = appendItem(appendItem(t.watches, w.encode()), guardMark.encode())
	}
}

// note is an open watch, or else a refusal, which excuses its connection from all earlier notes.
type note struct {
	Watcher
	made      int64
	isRefusal bool
	watches   []byte // as in Transaction; empty if they did not fit
}

const noteHeaderSize = watcherSize + 8 + 1

func (n *note) encode() []byte {
	var kind byte
	if n.isRefusal {
		kind = 1
	}
	return append(append(binary.BigEndian.AppendUint64(n.Watcher.encode(), uint64(n.made)), kind), n.watches...)
}

// loadNotes returns those of a slot's notes that have not expired, oldest first.
func (x *execution) loadNotes(slot uint16) (notes []note) {
	items, ok := splitItems(nil, x.Watches(slot))
	if !ok || slices.ContainsFunc(items, func(item []byte) bool { return len(item) < noteHeaderSize }) {
		x.Fail(keyspace.ErrCorrupt)
		return nil
	}
	for _, item := range items {
		watcher, _ := decodeWatcher(item[:watcherSize])
		if made := int64(binary.BigEndian.Uint64(item[watcherSize:])); x.Now-made <= noteRetention {
			notes = append(notes, note{watcher, made, item[noteHeaderSize-1] != 0, item[noteHeaderSize:]})
		}
	}
	return notes
}

// storeNotes drops the oldest notes that do not fit. From the fifth level on, the dropped watches of each host and process
// leave one stub: a note with no number and no keys, which counts as changed. Stubs may take half of the room.
func (x *execution) storeNotes(slot uint16, notes []note) {
	const stubSize = 1 + noteHeaderSize
	var stubs []note
	list := encodeNotes(notes)
	for ; len(list)+len(stubs)*stubSize > maxNoteBytes; notes = notes[1:] {
		if _, list = cutItem(list); notes[0].isRefusal || x.machine.level < level.Fifth {
			continue
		}
		stub := note{Watcher: notes[0].Watcher, made: notes[0].made}
		stub.Number = 0
		stubs = append(slices.DeleteFunc(stubs, func(n note) bool { return n.Watcher == stub.Watcher }), stub)
		stubs = stubs[max(0, len(stubs)-maxNoteBytes/2/stubSize):]
	}
	x.SetWatches(slot, append(encodeNotes(stubs), list...))
}

func encodeNotes(notes []note) (list []byte) {
	for _, n := range notes {
		list = appendItem(list, n.encode())
	}
	return list
}

// noteCommand returns a Watcher's command, or nil if there is none of that name at the group's level.
func (x *execution) noteCommand(name []byte) *Spec {
	for _, spec := range [...]*Spec{&noteWatchSpec, &endWatchSpec} {
		if x.machine.level >= level.Third && string(name) == spec.Name {
			return spec
		}
	}
	return nil
}

func noteWatch(x *execution, args [][]byte) error {
	w, ok := decodeWatcher(args[1])
	if !ok {
		return errMalformed
	}
	defer x.leaveScope()()
	x.storeNotes(w.Slot, append(x.loadNotes(w.Slot), note{Watcher: w, made: x.latest, watches: x.marks(args[2:])}))
	return x.status("OK")
}

func endWatch(x *execution, args [][]byte) error {
	w, ok := decodeWatcher(args[1])
	if !ok {
		return errMalformed
	}
	x.storeNotes(w.Slot, slices.DeleteFunc(x.loadNotes(w.Slot), func(n note) bool { return n.Watcher == w && !n.isRefusal }))
	return x.status("OK")
}

// guardOf returns the Watcher that Guard put in a transaction's watches, if it did and the group heeds it.
func (x *execution) guardOf(watches [][]byte) (_ Watcher, guarded bool) {
	if x.machine.level < level.Third || !x.writable || len(watches) < 2 || !slices.Equal(watches[1], guardMark.encode()) ||
		len(watches) > 2 && x.machine.level < level.Fifth {
		return Watcher{}, false
	}
	return decodeWatcher(watches[0])
}

// execGuarded runs a transaction, whose own watches hold, unless it may have lost another.
func (x *execution) execGuarded(w Watcher, own, commands [][]byte) error {
	notes := x.loadNotes(w.Slot)
	if !x.mayHaveLostWatch(w, own, notes) {
		return x.runAll(commands)
	}
	x.storeNotes(w.Slot, append(notes, note{Watcher: w, made: x.latest, isRefusal: true}))
	if len(own) > 0 {
		return x.nullArray()
	}
	x.reply = resp.AppendError(x.reply, errLostWatch.Error()) // to return it would undo the note
	return nil
}

func (x *execution) mayHaveLostWatch(w Watcher, own [][]byte, notes []note) bool {
	defer x.leaveScope()()
	for _, n := range slices.Backward(notes) {
		switch {
		case n.isRefusal && n.Watcher == w:
			return false
		case n.isRefusal || n.Host != w.Host || n.Process == w.Process:
		case len(own) > 0 && n.Process>>32 != w.Process>>32: // it is far more likely a living neighbour's
		default:
			noted, _ := splitItems(nil, n.watches)
			if changed, err := x.anyChanged(notWatchedAgain(noted, own)); changed || err != nil || len(noted) == 0 {
				return true
			}
		}
	}
	return false
}

// notWatchedAgain takes two lists of keys and marks. A client that has watched a key again has begun anew with it.
// It looks at only as many of a transaction's keys as a note can hold, so that its work is bounded.
func notWatchedAgain(noted, own [][]byte) (rest [][]byte) {
	own = own[:min(len(own), 2*maxNotedBytes/markSize)]
	for watch := range slices.Chunk(noted, 2) {
		again := false
		for i := 0; i < len(own) && !again; i += 2 {
			again = slices.Equal(own[i], watch[0])
		}
		if !again {
			rest = append(rest, watch...)
		}
	}
	return rest
}
