package keyspace

import (
	"bytes"
	"encoding/binary"

	"github.com/tarrow/holdfast/internal/cluster"
)

// From the sixth level on, published messages wait in queues: see outbox.go and inbox.go in package kv. A queue's items
// have consecutive positions, so none is found by a range read, which would pass all those that have been deleted.
// A Flush leaves the queues alone.

// These follow SpaceOutbox. They sort after the keys of the notices.
const (
	outboxTotals = 'p' // alone: the fields of Outbox
	outboxHead   = 'q' // channels' slot: the fields of Backlog
	outboxItem   = 'r' // channels' slot, position: an item
)

// These follow SpaceWatches and the channels' slot, so an inbox moves with its slot as the notes of watches do.
const (
	inboxHead    = 'h' // source: the fields of Inbox
	inboxItem    = 'i' // source, position: an item
	inboxHolding = 's' // alone: the sources whose inboxes have items
)

// Queue is a list of items, of which the oldest is at First, and the next will be at End.
type Queue struct {
	First, End, Bytes int64

	view        *View
	head, items []byte // a key, and a prefix
}

// IsEmpty reports whether it has no item.
func (q *Queue) IsEmpty() bool { return q.First >= q.End }

func (q *Queue) keyAt(position int64) []byte {
	q.view.key = binary.BigEndian.AppendUint64(append(q.view.key[:0], q.items...), uint64(position))
	return q.view.key
}

// At returns an item, which is valid until the next call. It is nil if the view has failed or its meter has stopped.
func (q *Queue) At(position int64) []byte {
	item, found := q.view.get(q.keyAt(position))
	if !found && !q.view.Meter.Stopped() {
		q.view.Fail(ErrCorrupt)
	}
	return item
}

// Push adds an item at the end.
func (q *Queue) Push(item []byte) {
	q.view.set(q.keyAt(q.End), item)
	q.End, q.Bytes = q.End+1, q.Bytes+int64(len(item))
}

// Pop removes the first item, which has the given size.
func (q *Queue) Pop(size int) {
	q.view.delete(q.keyAt(q.First))
	q.First, q.Bytes = q.First+1, q.Bytes-int64(size)
}

// getNumbers leaves the numbers alone if the key is absent.
func (v *View) getNumbers(key []byte, numbers ...*int64) {
	stored, found := v.get(key)
	if _, ok := readNumbers(stored, numbers...); found && !ok {
		v.Fail(ErrCorrupt)
	}
}

// Outbox is what a group's backlogs have in common.
type Outbox struct {
	// LastNumber is the highest that any item has had.
	LastNumber, Bytes int64

	view *View
}

var outboxTotalsKey = []byte{SpaceOutbox, outboxTotals}

// Outbox opens the group's. It stays with the group when slots move.
func (v *View) Outbox() Outbox {
	o := Outbox{view: v}
	v.getNumbers(outboxTotalsKey, &o.LastNumber, &o.Bytes)
	return o
}

// Save must follow a change.
func (o *Outbox) Save() { o.view.set(outboxTotalsKey, appendNumbers(nil, o.LastNumber, o.Bytes)) }

// HasOutbox reports whether the group has ever put anything in its outbox.
func HasOutbox(store Store) (bool, error) {
	_, found, err := store.Get(outboxTotalsKey)
	return found, err
}

// Backlog is the part of an outbox that is for the channels of one slot.
type Backlog struct {
	Queue
	Slot uint16
	// LastNumber is that of its newest item, and Dropped counts those that it has had no room for since then.
	LastNumber, Dropped int64
}

func (b *Backlog) fields() []*int64 {
	return []*int64{&b.First, &b.End, &b.Bytes, &b.LastNumber, &b.Dropped}
}

// Backlog opens that of a slot.
func (o *Outbox) Backlog(slot uint16) Backlog {
	key := func(kind byte) []byte { return binary.BigEndian.AppendUint16([]byte{SpaceOutbox, kind}, slot) }
	b := Backlog{Queue: Queue{view: o.view, head: key(outboxHead), items: key(outboxItem)}, Slot: slot}
	o.view.getNumbers(b.head, b.fields()...)
	return b
}

// Save must follow a change. An empty backlog leaves nothing in the store.
func (b *Backlog) Save() {
	if b.IsEmpty() {
		b.view.delete(b.head)
	} else {
		b.view.set(b.head, appendNumbers(nil, b.First, b.End, b.Bytes, b.LastNumber, b.Dropped))
	}
}

// ListBacklogs returns those that have items, in order of slot. They cannot be read or changed.
func ListBacklogs(store Store) (backlogs []Backlog, err error) {
	wellFormed := true
	err = store.Scan([]byte{SpaceOutbox, outboxHead}, []byte{SpaceOutbox, outboxHead + 1}, func(key, value []byte) bool {
		var b Backlog
		if _, wellFormed = readNumbers(value, b.fields()...); wellFormed && len(key) == 2+2 {
			b.Slot = binary.BigEndian.Uint16(key[2:])
			backlogs = append(backlogs, b)
		}
		return wellFormed
	})
	if err == nil && !wellFormed {
		err = ErrCorrupt
	}
	return backlogs, err
}

// Inbox is what a slot has had from one group's outbox. Its queue has the items that must wait for another group's.
type Inbox struct {
	Queue
	// Accepted is the number of the newest item that has come, and Posted that of the newest which no longer waits.
	Accepted, Posted int64
	// AwaitedSince is when one of its items was first waited for, if none has been posted since. It is zero otherwise.
	AwaitedSince int64
}

func inboxKey(slot uint16, kind byte) []byte {
	return append(binary.BigEndian.AppendUint16([]byte{SpaceWatches}, slot), kind)
}

// IsInboxKey reports whether a store key belongs to an inbox.
func IsInboxKey(key []byte) bool { return len(key) > 1+2 && key[0] == SpaceWatches }

// Inbox opens one.
func (v *View) Inbox(slot uint16, source cluster.GroupID) Inbox {
	key := func(kind byte) []byte { return binary.BigEndian.AppendUint16(inboxKey(slot, kind), uint16(source)) }
	in := Inbox{Queue: Queue{view: v, head: key(inboxHead), items: key(inboxItem)}}
	v.getNumbers(in.head, &in.First, &in.End, &in.Bytes, &in.Accepted, &in.Posted, &in.AwaitedSince)
	return in
}

// Save must follow a change.
func (in *Inbox) Save() {
	in.view.set(in.head, appendNumbers(nil, in.First, in.End, in.Bytes, in.Accepted, in.Posted, in.AwaitedSince))
}

// HoldingSources returns what SetHoldingSources last stored for a slot.
func (v *View) HoldingSources(slot uint16) (sources []cluster.GroupID) {
	stored, _ := v.get(inboxKey(slot, inboxHolding))
	for ; len(stored) >= 2; stored = stored[2:] {
		sources = append(sources, cluster.GroupID(binary.BigEndian.Uint16(stored)))
	}
	return sources
}

// SetHoldingSources stores the sources whose inboxes have items.
func (v *View) SetHoldingSources(slot uint16, sources []cluster.GroupID) {
	var stored []byte
	for _, source := range sources {
		stored = binary.BigEndian.AppendUint16(stored, uint16(source))
	}
	if len(stored) == 0 {
		v.delete(inboxKey(slot, inboxHolding))
	} else {
		v.set(inboxKey(slot, inboxHolding), stored)
	}
}

// DropInboxes deletes those of some slots.
func DropInboxes(store Store, slots *cluster.SlotSet) error {
	var keys [][]byte
	err := store.Scan([]byte{SpaceWatches}, []byte{SpaceWatches + 1}, func(key, _ []byte) bool {
		if slot, _ := SlotOf(key); IsInboxKey(key) && slots.Has(slot) {
			keys = append(keys, bytes.Clone(key))
		}
		return true
	})
	for _, key := range keys {
		store.Delete(key)
	}
	return err
}

// DropQueues deletes the outbox and every inbox. It is for a restored backup. Its messages were published
// long ago, to subscribers that have gone, and the groups were not all copied at one moment.
func DropQueues(store Store) error {
	all := new(cluster.SlotSet)
	all.Add(0, cluster.Slots-1)
	if err := DropInboxes(store, all); err != nil {
		return err
	}
	used, err := HasOutbox(store)
	if used {
		store.DeleteRange(outboxTotalsKey, []byte{SpaceOutbox + 1})
	}
	return err
}
