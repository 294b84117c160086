package kv

import (
	"bytes"
	"slices"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/wire"
)

// A slot has an inbox for each group that has published on its channels. The inbox knows the highest number that it has
// accepted, and passes over any item up to that. Every delivery begins no later than the first item that it lacks. So each
// item is posted once, and in order, whichever leaders send it, and whenever. The inboxes move with their slot.
//
// An item that must follow one from another group is kept until that is posted, and so are the later ones of its source.
// It was committed after that one, so items cannot wait for each other in a circle, unless some group has lost data.

const (
	// inboxBytes bounds the items that wait in one inbox, but for the last of them.
	inboxBytes = 1 << 20
	// awaitItemMilli is how long an item is waited for while nothing of its source is posted. That group is then down or lost, and
	// must not hold up the others for good. So the item is given up, with all before it, and the slot's subscribers are closed.
	awaitItemMilli = 10_000

	// Clients cannot send these commands.
	deliverName     = "inboxadd"   // then the source, and a list of items
	checkPostedName = "inboxcheck" // then a MessageID
	awaitPostedName = "inboxawait" // likewise
)

// InboxMarks says how far an inbox has come, by the numbers of its source.
type InboxMarks struct {
	Slot             uint16
	Accepted, Posted int64
}

func (m InboxMarks) append(b []byte) []byte {
	return wire.Append(b, uint64(m.Slot), uint64(m.Accepted), uint64(m.Posted))
}

func readInboxMarks(r *wire.Reader) InboxMarks {
	return InboxMarks{uint16(r.Uint()), readNumber(r), readNumber(r)}
}

// inboxRequest names a key that no client can, so a check waits for the deliveries that are under way.
func inboxRequest(slot uint16, write bool, body []byte) Request {
	return Request{Slot: slot, Write: write, Scope: NamedKeys, Keys: []uint32{everyTopicOf(slot).hash()}, Body: body}
}

// Delivery returns the write that gives the items to their slot. With none, it only looks after those that wait. The reply is for Delivered.
func (e *Excerpt) Delivery(source cluster.GroupID) Request {
	body := appendItem(appendItem(nil, deliverName), wire.Append(nil, uint64(source)))
	return inboxRequest(e.slot, true, appendItem(body, e.items))
}

func (r *Request) isDelivery() bool {
	name, _ := cutItem(r.Body)
	return string(name) == deliverName
}

// Delivered also reports whether a further delivery would post more of the items that wait. It is not ok if the reply is an error.
func Delivered(reply []byte) (marks InboxMarks, more, ok bool) {
	contents, ok := bulkContents(reply)
	r := wire.NewReader(contents)
	return readInboxMarks(r), r.Uint() == 1, ok
}

func deliver(x *execution, args [][]byte) error {
	r := wire.NewReader(args[1])
	source := readGroup(r)
	if r.Close() != nil {
		return errMalformed
	}
	all := x.openInboxes()
	in := all.from(source)
	for encoded, rest := cutItem(args[2]); len(encoded) > 0 && in.Bytes < inboxBytes; encoded, rest = cutItem(rest) {
		all.accept(in, decodeQueueItem(encoded))
	}
	more := all.postWaiting()
	all.save()
	return x.bulk(wire.Append(InboxMarks{x.slot, in.Accepted, in.Posted}.append(nil), wire.Flags(more)))
}

// CheckPosted returns the read that asks whether some messages have been posted. The reply is for WasPosted.
func CheckPosted(id MessageID) Request {
	return inboxRequest(id.Slot, false, appendItem(appendItem(nil, checkPostedName), AppendMessageID(nil, id)))
}

// AwaitPosted is CheckPosted as a write, for one who waits. If it is repeated for long enough, the messages are given up.
func AwaitPosted(id MessageID) Request {
	return inboxRequest(id.Slot, true, appendItem(appendItem(nil, awaitPostedName), AppendMessageID(nil, id)))
}

// WasPosted is false for an error.
func WasPosted(reply []byte) bool { return string(reply) == ":1\r\n" }

func checkPosted(x *execution, args [][]byte) error {
	ids := readMessageIDs(args[1])
	if len(ids) != 1 {
		return errMalformed
	}
	all := x.openInboxes()
	if x.writable {
		all.await(ids[0])
		all.postWaiting()
		all.save()
	}
	return x.boolean(all.from(ids[0].Source).Posted >= ids[0].Number)
}

// inboxes is those of one slot, while a request uses them.
type inboxes struct {
	x        *execution
	bySource map[cluster.GroupID]*inbox
	opened   []*inbox
	// holding lists the sources whose inboxes have items, or have had during the request.
	holding, storedHolding []cluster.GroupID
}

type inbox struct {
	keyspace.Inbox
	source  cluster.GroupID
	changed bool
	// oldest is the item at First, once that has been read, and size is its stored size.
	oldest *queueItem
	size   int
}

func (x *execution) openInboxes() *inboxes {
	holding := x.HoldingSources(x.slot)
	return &inboxes{x: x, bySource: map[cluster.GroupID]*inbox{}, holding: slices.Clone(holding), storedHolding: holding}
}

func (all *inboxes) from(source cluster.GroupID) *inbox {
	in := all.bySource[source]
	if in == nil {
		in = &inbox{Inbox: all.x.Inbox(all.x.slot, source), source: source}
		all.bySource[source], all.opened = in, append(all.opened, in)
	}
	return in
}

// accept posts an item or keeps it, unless it has come before.
func (all *inboxes) accept(in *inbox, item queueItem) {
	if item.number <= in.Accepted {
		return
	}
	in.Accepted, in.changed = item.number, true
	free := all.arePosted(item.after)
	if in.IsEmpty() && free {
		all.post(in, item.number, item.messages)
		return
	}
	if !free { // what it waits for is stored apart, since that is read at every delivery, and the texts may be large
		in.Push((&queueItem{number: item.number, after: item.after}).encode())
	}
	item.after = nil
	if in.Push(item.encode()); !slices.Contains(all.holding, in.source) {
		all.holding = append(all.holding, in.source)
	}
}

func (all *inboxes) arePosted(ids []MessageID) bool {
	return !slices.ContainsFunc(ids, func(id MessageID) bool { return all.from(id.Source).Posted < id.Number })
}

func (all *inboxes) post(in *inbox, number int64, messages []byte) {
	all.x.post(all.x.slot, messages)
	in.Posted, in.AwaitedSince, in.changed = number, 0, true
}

// await notes that an item is missed, and gives it up once its time has passed.
func (all *inboxes) await(id MessageID) {
	switch in, now := all.from(id.Source), all.x.Now; {
	case in.Posted >= id.Number:
	case in.AwaitedSince == 0 || in.AwaitedSince > now: // the slot may have come from a group whose clock is ahead
		in.AwaitedSince, in.changed = now, true
	case now-in.AwaitedSince >= awaitItemMilli:
		in.Accepted = max(in.Accepted, id.Number)
		all.post(in, id.Number, lossOf(all.x.slot))
	}
}

// postWaiting posts the items that need wait no longer, and reports whether it has had to leave some of those.
func (all *inboxes) postWaiting() (more bool) {
	budget := newItemBudget()
	for moved := true; moved; {
		moved = false
		for _, source := range all.holding {
			for in := all.from(source); !in.IsEmpty() && all.mayTakeOldest(in); moved = true {
				if !budget.remains() {
					return true
				}
				if item := in.oldest; len(item.after) == 0 && item.number > in.Posted {
					all.post(in, item.number, item.messages)
				}
				budget.spend(in.size)
				in.Pop(in.size)
				in.oldest, in.changed = nil, true
			}
		}
	}
	return false
}

// mayTakeOldest is also true of an item that has been given up.
func (all *inboxes) mayTakeOldest(in *inbox) bool {
	if in.oldest == nil {
		stored := bytes.Clone(in.At(in.First))
		item := decodeQueueItem(stored)
		in.oldest, in.size = &item, len(stored)
	}
	if in.oldest.number <= in.Posted {
		return true
	}
	for _, id := range in.oldest.after {
		all.await(id)
	}
	return all.arePosted(in.oldest.after)
}

func (all *inboxes) save() {
	all.holding = slices.DeleteFunc(all.holding, func(source cluster.GroupID) bool { return all.from(source).IsEmpty() })
	if !slices.Equal(all.holding, all.storedHolding) {
		all.x.SetHoldingSources(all.x.slot, all.holding)
	}
	for _, in := range all.opened {
		if in.changed {
			in.Save()
		}
	}
}
