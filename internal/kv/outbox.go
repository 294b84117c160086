package kv

import (
	"bytes"
	"slices"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/resp"
	"github.com/tarrow/holdfast/internal/wire"
)

// From the sixth level on, what a script or transaction publishes is part of its write. The messages go into the group's
// outbox, which has a backlog for each slot of channels, so a slot whose group is down holds up no other. The leader
// reads each backlog in order, and delivers it to the slot's inbox: see inbox.go, and core/outbox.go.
// It trims a backlog once the inbox has posted its items. Any of those steps may be late or repeated.

const (
	// outboxBytes bounds an outbox, but for one write's messages and the items that have no text.
	outboxBytes = 64 << 20
	// One request reads, delivers, posts or trims about this many items, or bytes of them.
	itemsAtOnce, itemBytesAtOnce = 1024, 256 << 10
	// numbersPerMilli is more items than a group can queue in that time.
	numbersPerMilli = 1 << 10

	// Clients cannot send these commands.
	listOutboxName = "outboxlist"
	readOutboxName = "outboxread" // then a slot and a position
	trimOutboxName = "outboxtrim" // then any number of InboxMarks, each after its slot
)

// queueCommands are those of the outbox and the inboxes.
var queueCommands = [...]Spec{
	reads(listOutboxName, 1, listOutbox), reads(readOutboxName, 2, readOutbox), writes(trimOutboxName, 2, trimOutbox),
	writes(deliverName, 3, deliver), reads(checkPostedName, 2, checkPosted), writes(awaitPostedName, 2, checkPosted),
}

// queueCommand returns nil if there is none of that name at the group's level.
func (x *execution) queueCommand(name []byte) *Spec {
	for i := range queueCommands {
		if string(name) == queueCommands[i].Name && x.machine.level >= level.Sixth {
			return &queueCommands[i]
		}
	}
	return nil
}

// queueItem has the messages of one write for the channels of one slot.
type queueItem struct {
	number int64
	// after names other items of the slot, which must be posted before this one.
	after    []MessageID
	messages []byte // a list of topics and texts, which may be empty
}

func (item *queueItem) encode() []byte {
	return append(wire.AppendBytes(wire.Append(nil, uint64(item.number)), appendMessageIDs(nil, item.after)), item.messages...)
}

// decodeQueueItem returns an item that aliases b.
func decodeQueueItem(b []byte) queueItem {
	r := wire.NewReader(b)
	return queueItem{number: readNumber(r), after: readMessageIDs(r.Bytes()), messages: r.Rest()}
}

// lossOf returns the messages that close every subscriber of a slot.
func lossOf(slot uint16) []byte {
	_, messages := cutItem(PostOfLoss([]Topic{everyTopicOf(slot)}).Body)
	return messages
}

// outboxActivity is what a machine tells its leader of the outbox. It may say too much, since it is never undone.
type outboxActivity struct {
	used  bool
	grown map[uint16]bool
}

// HasOutbox is false only if the outbox is empty.
func (m *Machine) HasOutbox() bool { return m.outbox.used }

// TakeGrownBacklogs returns, in order, the slots whose backlogs may have grown since its last call.
func (m *Machine) TakeGrownBacklogs() (slots []uint16) {
	for slot := range m.outbox.grown {
		slots = append(slots, slot)
	}
	m.outbox.grown = nil
	slices.Sort(slots)
	return slots
}

// enqueue puts messages in a backlog, and returns their number. It needs no client, and refuses nothing: if there is no room,
// the slot's subscribers are closed in the place of those messages. The number is then one that the report of that loss
// will be the first to reach, so that no later message of the same connection overtakes it. The caller saves the outbox.
//
// A backlog may grow only while it is smaller than the room that is left, so those that are stuck leave some for the others.
func (x *execution) enqueue(outbox *keyspace.Outbox, backlog *keyspace.Backlog, item queueItem) (number int64, kept bool) {
	defer backlog.Save()
	switch {
	case len(item.messages) == 0, backlog.Dropped == 0 && backlog.Bytes < outboxBytes-outbox.Bytes:
		x.reportLoss(outbox, backlog)
		return x.push(outbox, backlog, item), true
	case backlog.IsEmpty():
		return x.push(outbox, backlog, queueItem{messages: lossOf(backlog.Slot)}), false
	}
	backlog.Dropped++ // trimOutbox will report the loss, once for all of them
	return backlog.LastNumber + 1, false
}

// reportLoss queues one item for all the messages that have been dropped since the last.
func (x *execution) reportLoss(outbox *keyspace.Outbox, backlog *keyspace.Backlog) {
	if backlog.Dropped > 0 {
		backlog.Dropped = 0
		x.push(outbox, backlog, queueItem{messages: lossOf(backlog.Slot)})
	}
}

// push numbers an item by the time, so a group that has lost the end of its log does not give out the same numbers again.
// A new backlog begins at that number too, and so beyond every position of the slot's earlier ones.
func (x *execution) push(outbox *keyspace.Outbox, backlog *keyspace.Backlog, item queueItem) (number int64) {
	item.number = max(outbox.LastNumber+1, x.Now*numbersPerMilli)
	if backlog.IsEmpty() {
		backlog.First, backlog.End = item.number, item.number
	}
	encoded := item.encode()
	backlog.Push(encoded)
	backlog.LastNumber, outbox.LastNumber, outbox.Bytes = item.number, item.number, outbox.Bytes+int64(len(encoded))
	activity := &x.machine.outbox
	if activity.grown == nil {
		activity.used, activity.grown = true, map[uint16]bool{}
	}
	activity.grown[backlog.Slot] = true
	return item.number
}

// queueAnnounced follows a write that has published. Messages for its own slot are posted with it, unless they must follow others.
func (x *execution) queueAnnounced() error {
	var queued, followed []MessageID
	slots, messages := messagesBySlot(x.announced)
	outbox, after := x.Outbox(), map[uint16][]MessageID{}
	for _, id := range readMessageIDs(x.after) {
		after[id.Slot] = append(after[id.Slot], id)
	}
	usesOutbox := false
	for _, slot := range slots {
		spent, backlog := x.Meter.Spent(), outbox.Backlog(slot)
		if slot == x.slot && backlog.IsEmpty() && len(after[slot]) == 0 {
			x.post(slot, messages[slot])
			continue
		}
		number, kept := x.enqueue(&outbox, &backlog, queueItem{after: after[slot], messages: messages[slot]})
		if queued = append(queued, MessageID{Slot: slot, Number: number}); kept {
			followed = append(followed, after[slot]...)
		}
		usesOutbox = true
		x.Meter.Extend(x.Meter.Spent() - spent) // as for a script's commands, so it may publish on thousands of slots
	}
	if !usesOutbox {
		return nil
	}
	outbox.Save()
	return x.attachMessageIDs(queued, followed)
}

// messagesBySlot splits a list of topics and texts. The slots are in the order of their first messages.
func messagesBySlot(list []byte) (slots []uint16, messages map[uint16][]byte) {
	messages = map[uint16][]byte{}
	for items, _ := splitItems(nil, list); len(items) >= 2; items = items[2:] {
		slot := Topic(items[0]).Slot()
		if messages[slot] == nil {
			slots = append(slots, slot)
		}
		messages[slot] = appendItem(appendItem(messages[slot], items[0]), items[1])
	}
	return slots, messages
}

// post has a list of topics and texts put on the board, if the request succeeds.
func (x *execution) post(slot uint16, messages []byte) {
	if last := len(x.posts) - 1; last >= 0 && x.posts[last].Slot == slot {
		x.posts[last].Body = append(x.posts[last].Body, messages...)
	} else if len(messages) > 0 {
		x.posts = append(x.posts, Request{Slot: slot, Body: append(appendItem(nil, postName), messages...)})
	}
}

// newestQueued returns the newest item of each backlog, with no source. That may be a loss which has yet to be reported.
func (m *Machine) newestQueued() (newest []MessageID, err error) {
	if m.level < level.Sixth {
		return nil, nil
	}
	backlogs, err := keyspace.ListBacklogs(m.store)
	for _, b := range backlogs {
		newest = append(newest, MessageID{Slot: b.Slot, Number: b.LastNumber + int64(min(b.Dropped, 1))})
	}
	return newest, err
}

// queueBehind follows the adoption of slots. What their writes publish here must follow what they published at the source.
func (m *Machine) queueBehind(source cluster.GroupID, newest []MessageID) error {
	for _, id := range newest {
		x := m.begin(m.state.clock, &Meter{Permitted: true})
		outbox := x.Outbox()
		backlog := outbox.Backlog(id.Slot)
		x.enqueue(&outbox, &backlog, queueItem{after: []MessageID{{id.Slot, source, id.Number}}})
		outbox.Save()
		err := x.storeError()
		if x.end(); err != nil {
			return err
		}
	}
	return nil
}

// outboxRequest changes no key, so no read need wait for it.
func outboxRequest(body []byte) Request {
	return Request{Write: true, Scope: NamedKeys, Keys: []uint32{keyspace.Hash([]byte(settleName))}, Body: body}
}

// isForOutbox reports whether the request is for its group, whatever slots that has.
func (r *Request) isForOutbox() bool {
	switch name, _ := cutItem(r.Body); string(name) {
	case listOutboxName, readOutboxName, trimOutboxName, settleName, ageNoticesName:
		return true
	}
	return false
}

// ReadsOutbox reports whether the request may run on any replica's data as it is. All that an outbox has ever held was committed.
func (r *Request) ReadsOutbox() bool {
	name, _ := cutItem(r.Body)
	return string(name) == listOutboxName && !r.SurveysOutbox() || string(name) == readOutboxName
}

// hasQueued reports whether the outbox has any item.
func (m *Machine) hasQueued() (bool, error) {
	newest, err := m.newestQueued()
	return len(newest) > 0, err
}

// ListOutbox returns the read whose reply is for ListedBacklogs.
func ListOutbox() Request {
	list := outboxRequest(appendItem(nil, listOutboxName))
	list.Write = false
	return list
}

// SurveyOutbox is ListOutbox as an ordinary read, which follows all its group's answered writes.
// A group's reply is for AppendSurveyed. A node that is given no group asks all of them, and its reply is for Surveyed.
func SurveyOutbox() Request {
	return Request{Scope: WholeGroup, Body: appendItem(nil, listOutboxName)}
}

// SurveysOutbox reports whether the request is from SurveyOutbox.
func (r *Request) SurveysOutbox() bool {
	if r.Scope != WholeGroup {
		return false
	}
	name, _ := cutItem(r.Body)
	return string(name) == listOutboxName
}

func listOutbox(x *execution, _ [][]byte) error {
	newest, err := x.machine.newestQueued()
	x.Fail(err)
	x.beginCovered()
	return x.bulk(appendMessageIDs(nil, newest))
}

// ListedBacklogs returns the slots that have one. It is not ok if the reply is an error.
func ListedBacklogs(reply []byte) (slots []uint16, ok bool) {
	reply, _, _ = ReadCovered(reply)
	list, ok := bulkContents(reply)
	for _, id := range readMessageIDs(list) {
		slots = append(slots, id.Slot)
	}
	return slots, ok
}

// AppendSurveyed adds the newest item of each of a group's backlogs to a list. It also returns what the group knows of the slots'
// owners. An error has neither, and a group below the sixth level gives one.
func AppendSurveyed(list, reply []byte, source cluster.GroupID) (_ []byte, claims []cluster.SlotRange) {
	reply, claims, _ = ReadCovered(reply)
	for _, id := range Surveyed(reply) {
		id.Source = source
		list = AppendMessageID(list, id)
	}
	return list, claims
}

// Surveyed reads such a list from a reply.
func Surveyed(reply []byte) []MessageID {
	list, _ := bulkContents(reply)
	return readMessageIDs(list)
}

// Excerpt is some consecutive items of a backlog.
type Excerpt struct {
	// Cut says that more follow.
	Cut bool

	slot  uint16
	first int64 // the position
	items []byte
}

// ReadBacklog returns the read of a backlog's items from a position on, or from its first. The reply is for ReadExcerpt.
func ReadBacklog(slot uint16, position int64) Request {
	read := outboxRequest(appendItem(appendItem(nil, readOutboxName), wire.Append(nil, uint64(slot), uint64(position))))
	read.Write = false
	return read
}

func readOutbox(x *execution, args [][]byte) error {
	r, outbox := wire.NewReader(args[1]), x.Outbox()
	backlog := outbox.Backlog(uint16(r.Uint()))
	first := max(readNumber(r), backlog.First)
	var items []byte
	end := first
	for ; end < min(backlog.End, first+itemsAtOnce) && len(items) < itemBytesAtOnce; end++ {
		items = appendItem(items, backlog.At(end))
	}
	return x.bulk(append(wire.Append(nil, wire.Flags(end < backlog.End), uint64(backlog.Slot), uint64(first)), items...))
}

// ReadExcerpt is not ok if the reply is an error.
func ReadExcerpt(reply []byte) (_ Excerpt, ok bool) {
	contents, ok := bulkContents(reply)
	r := wire.NewReader(contents)
	return Excerpt{Cut: r.Uint() == 1, slot: uint16(r.Uint()), first: readNumber(r), items: bytes.Clone(r.Rest())}, ok
}

// IsEmpty reports whether it has no item.
func (e *Excerpt) IsEmpty() bool { return len(e.items) == 0 }

// Resume returns the position that follows those of its items which an inbox has accepted, and whether that is all of them.
func (e *Excerpt) Resume(marks InboxMarks) (position int64, all bool) {
	position = e.first
	for item, rest := cutItem(e.items); len(item) > 0; item, rest = cutItem(rest) {
		if readNumber(wire.NewReader(item)) > marks.Accepted {
			return position, false
		}
		position++
	}
	return position, true
}

// TrimOutbox returns the write that removes what some inboxes have posted. The reply is for Trimmed.
func TrimOutbox(marks []InboxMarks) Request {
	var list []byte
	for _, m := range marks {
		list = m.append(list)
	}
	return outboxRequest(appendItem(appendItem(nil, trimOutboxName), list))
}

func trimOutbox(x *execution, args [][]byte) error {
	outbox, done := x.Outbox(), int64(0)
	budget := newItemBudget()
	for r := wire.NewReader(args[1]); r.More() && budget.remains(); {
		marks := readInboxMarks(r)
		backlog := outbox.Backlog(marks.Slot)
		if outbox.LastNumber < marks.Accepted {
			// The group has lost the end of its log, and its clock has gone back. The inbox has taken new items for old ones.
			outbox.LastNumber, backlog.Dropped = marks.Accepted, backlog.Dropped+1
		}
		if trimBacklog(&outbox, &backlog, marks.Posted, &budget) {
			done++
		}
		x.reportLoss(&outbox, &backlog)
		backlog.Save()
	}
	outbox.Save()
	return x.integer(done)
}

// trimBacklog removes the items up to a number, and reports whether the budget was enough.
func trimBacklog(outbox *keyspace.Outbox, backlog *keyspace.Backlog, upTo int64, budget *itemBudget) bool {
	for budget.spend(0); !backlog.IsEmpty(); {
		item := backlog.At(backlog.First)
		if readNumber(wire.NewReader(item)) > upTo {
			break
		} else if !budget.remains() {
			return false
		}
		budget.spend(len(item))
		backlog.Pop(len(item))
		outbox.Bytes -= int64(len(item))
	}
	return true
}

// Trimmed returns how many of the first marks the write has dealt with. It is not ok if the reply is an error.
func Trimmed(reply []byte) (count int, ok bool) {
	if resp.Kind(reply[0]) != resp.Integer {
		return 0, false
	}
	number, ok := parseInteger(bytes.TrimSpace(reply[1:]))
	return int(number), ok
}

// itemBudget bounds the stored items that one request deals with.
type itemBudget struct{ items, bytes int }

func newItemBudget() itemBudget { return itemBudget{itemsAtOnce, itemBytesAtOnce} }

func (b *itemBudget) remains() bool  { return b.items > 0 && b.bytes > 0 }
func (b *itemBudget) spend(size int) { b.items, b.bytes = b.items-1, b.bytes-size }
