package kv

import (
	"encoding/binary"
	"slices"

	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/kv/work"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/resp"
)

// A write that publishes leaves a Notice in its group's outbox, for each slot that it has messages for. Some seconds later the
// leader asks that slot's group for the receipt, has the subscribers closed if there is none, and takes the notice out.
// The outbox is a queue in the data, so no crash loses a notice. It stays with its group when slots move.

const (
	// noticeDueMilli is about the longest that a client's node takes to post a message.
	noticeDueMilli = 5000
	// A batch of notices ends once it has this many, or bytes.
	maxNotices, maxNoticeBytes = 2048, 256 << 10

	// Clients cannot send these commands.
	dueNoticesName    = "notices"
	settleNoticesName = "settle" // then the place of a batch, and a byte for each of its notices
)

var (
	dueNoticesSpec    = Spec{Name: dueNoticesName, Arity: 1, run: dueNotices}
	settleNoticesSpec = Spec{Name: settleNoticesName, Arity: 3, Write: true, run: settleNotices}

	outboxKey = []byte{keyspace.SpaceOutbox}
)

// Notice says that a write has published on some topics of one slot.
type Notice struct {
	Slot    uint16
	receipt ID
	topics  []byte // a list
}

const noticeHeaderSize = 2 + len(ID{})

func (n *Notice) encode() []byte {
	return slices.Concat(binary.BigEndian.AppendUint16(nil, n.Slot), n.receipt[:], n.topics)
}

func decodeNotice(b []byte) (n Notice, ok bool) {
	if len(b) <= noticeHeaderSize {
		return n, false
	}
	return Notice{Slot: binary.BigEndian.Uint16(b), receipt: ID(b[2:]), topics: slices.Clone(b[noticeHeaderSize:])}, true
}

// outbox is the places of the notices in the queue: from first, and before end. It is not stored while there are none.
type outbox struct{ first, end uint64 }

func noticeKey(place uint64) []byte {
	return binary.BigEndian.AppendUint64(slices.Clip(outboxKey), place)
}

func (m *Machine) openOutbox() (err error) {
	if m.level >= level.Fifth {
		_, m.mayHaveNotices, err = m.store.Get(outboxKey)
	}
	return err
}

// MayHaveNotices is false only if the outbox is empty.
func (m *Machine) MayHaveNotices() bool { return m.mayHaveNotices }

func (x *execution) loadOutbox() outbox {
	x.Meter.Charge(work.PriceGet)
	stored, found, err := x.Draft.Get(outboxKey)
	switch {
	case err != nil:
		x.Fail(err)
	case found && len(stored) != 16:
		x.Fail(keyspace.ErrCorrupt)
	case found:
		return outbox{binary.BigEndian.Uint64(stored), binary.BigEndian.Uint64(stored[8:])}
	}
	return outbox{}
}

func (x *execution) storeOutbox(o outbox) {
	if x.Meter.Charge(work.PriceChange); o.first == o.end {
		x.Draft.Delete(outboxKey)
	} else {
		x.Draft.Set(outboxKey, binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, o.first), o.end))
	}
}

func (x *execution) pushNotice(o *outbox, n *Notice) {
	x.Meter.Charge(work.PriceChange + len(n.topics)*work.PriceByteWritten)
	x.Draft.Set(noticeKey(o.end), n.encode())
	o.end++
}

// loadNotice reports false if the request cannot go on.
func (x *execution) loadNotice(place uint64) (_ Notice, ok bool) {
	stored, _, err := x.Draft.Get(noticeKey(place))
	n, ok := decodeNotice(stored)
	if err != nil {
		x.Fail(err)
	} else if !ok {
		x.Fail(keyspace.ErrCorrupt)
	}
	return n, x.Meter.Charge(work.PriceGet+len(stored)*work.PriceByteRead) && ok
}

// leaveNotices follows a write that has published. It adds the receipts to its messages.
func (x *execution) leaveNotices() {
	var notices []Notice
	places, listed := map[uint16]int{}, map[Topic]bool{}
	for items, _ := splitItems(nil, x.announced); len(items) >= 2; items = items[2:] {
		topic := Topic(items[0])
		if listed[topic] {
			continue
		}
		place, found := places[topic.Slot()]
		if listed[topic] = true; !found {
			place, notices = len(notices), append(notices, Notice{Slot: topic.Slot(), receipt: x.newReceiptID(topic.Slot())})
			places[topic.Slot()] = place
		}
		notices[place].topics = appendItem(notices[place].topics, string(topic))
	}
	o := x.loadOutbox()
	for i, n := range notices {
		x.pushNotice(&o, &notices[i])
		x.announced = appendItem(appendItem(x.announced, string(receiptTopic(n.Slot, n.receipt))), "")
	}
	x.storeOutbox(o)
	x.machine.mayHaveNotices = true
}

// outboxCommand returns a command of the outbox or its receipts, or nil if there is none of that name at the group's level.
func (x *execution) outboxCommand(name []byte) *Spec {
	for _, spec := range [...]*Spec{&dueNoticesSpec, &settleNoticesSpec, &findReceiptsSpec} {
		if string(name) == spec.Name && x.machine.level >= level.Fifth {
			return spec
		}
	}
	return nil
}

// DueNotices returns the read of a whole group whose reply is for NoticesIn.
func DueNotices() Request { return Request{Body: appendItem(nil, dueNoticesName)} }

// dueNotices replies with a list: the place of the first notice, and then the notices.
func dueNotices(x *execution, _ [][]byte) error {
	o := x.loadOutbox()
	if o.first == o.end && x.Err == nil {
		x.machine.mayHaveNotices = false
	}
	list := appendItem(nil, binary.BigEndian.AppendUint64(nil, o.first))
	for place := o.first; place < min(o.end, o.first+maxNotices) && len(list) < maxNoticeBytes; place++ {
		n, ok := x.loadNotice(place)
		if !ok || x.Now-n.receipt.date() < noticeDueMilli {
			break
		}
		list = appendItem(list, n.encode())
	}
	return x.bulk(list)
}

// NoticeBatch is the notices at the head of an outbox that are due.
type NoticeBatch struct {
	Notices []Notice
	// IsFull says that more may be due.
	IsFull bool
	first  uint64
}

// NoticesIn finds none in an error.
func NoticesIn(reply []byte) (batch NoticeBatch) {
	if resp.Kind(reply[0]) != resp.Bulk {
		return batch
	}
	list, _ := bulkContents(reply)
	items, _ := splitItems(nil, list)
	if len(items) == 0 || len(items[0]) != 8 {
		return batch
	}
	batch.first, batch.IsFull = binary.BigEndian.Uint64(items[0]), len(items) > maxNotices || len(list) >= maxNoticeBytes
	for _, item := range items[1:] {
		n, _ := decodeNotice(item)
		batch.Notices = append(batch.Notices, n)
	}
	return batch
}

// Settle returns the write of a whole group that takes a batch out. The notices of the slots that have
// not been seen to go to the back of the queue, so that a group which is down holds up no other's.
//
// It names each notice by a byte, and the first also by its receipt, since places begin anew when the outbox has been empty.
func (b *NoticeBatch) Settle(seenTo map[uint16]bool) Request {
	stay := make([]byte, len(b.Notices))
	for i, n := range b.Notices {
		if !seenTo[n.Slot] {
			stay[i] = 1
		}
	}
	head := append(binary.BigEndian.AppendUint64(nil, b.first), b.Notices[0].receipt[:]...)
	return Request{Write: true, Body: appendItem(appendItem(appendItem(nil, settleNoticesName), head), stay)}
}

// settleNotices does nothing if another leader has settled the batch.
func settleNotices(x *execution, args [][]byte) error {
	if len(args[1]) != 8+len(ID{}) || len(args[2]) > maxNotices {
		return errMalformed
	}
	o, merged := x.loadOutbox(), map[string]bool{}
	if o.first != binary.BigEndian.Uint64(args[1]) || o.end-o.first < uint64(len(args[2])) {
		return x.integer(0)
	}
	for i, stays := range args[2] {
		if i == 0 || stays != 0 {
			n, ok := x.loadNotice(o.first)
			if !ok {
				return errTooMuchWork // unless the store has failed, which voids the reply
			} else if i == 0 && n.receipt != ID(args[1][8:]) {
				return x.integer(0)
			}
			if stays != 0 {
				x.keepNotice(&o, &n, merged)
			}
		}
		x.Meter.Charge(work.PriceChange)
		x.Draft.Delete(noticeKey(o.first))
		o.first++
	}
	x.storeOutbox(o)
	return x.integer(1)
}

// keepNotice puts one back in the queue. Once its receipt would be forgotten, one with no receipt stands for all that have the same topics.
func (x *execution) keepNotice(o *outbox, n *Notice, merged map[string]bool) {
	if x.Now-n.receipt.date() > (receiptPeriods+1)*receiptPeriodMilli {
		if merged[string(n.topics)] {
			return
		}
		merged[string(n.topics)], n.receipt = true, ID{}
	}
	x.pushNotice(o, n)
}
