package kv

import (
	"bytes"
	"slices"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/resp"
	"github.com/tarrow/holdfast/internal/wire"
)

// A connection's writes may run in different groups, whose outboxes are sent side by side. So the reply to a write names
// the messages that it has put in the outbox, and the connection's next write carries those names as Request.After.
// Its own messages then wait for those, in the inbox of their channels' slot. No write waits for a message.

// MessageID names the messages that one write has published on the channels of one slot.
type MessageID struct {
	Slot uint16
	// Source is the group in whose outbox they were put.
	Source cluster.GroupID
	// Number is higher than that of the source's earlier messages.
	Number int64
}

// AppendMessageID adds to a list, such as Request.After.
func AppendMessageID(list []byte, id MessageID) []byte {
	return wire.Append(list, uint64(id.Slot), uint64(id.Source), uint64(id.Number))
}

func appendMessageIDs(list []byte, ids []MessageID) []byte {
	for _, id := range ids {
		list = AppendMessageID(list, id)
	}
	return list
}

// readMessageIDs stops at the first that is malformed.
func readMessageIDs(list []byte) (ids []MessageID) {
	for r := wire.NewReader(list); r.More(); {
		if id := (MessageID{uint16(r.UpTo(cluster.Slots - 1)), readGroup(r), readNumber(r)}); !r.Failed() {
			ids = append(ids, id)
		}
	}
	return ids
}

func readNumber(r *wire.Reader) int64 { return int64(r.UpTo(1 << 62)) }

// The reply to a write that has used the outbox is a push of three: where the write ran and what it queued, the messages
// that those will follow, and the client's reply. No script can make a push.
const queuedHeader = ">3\r\n"

// attachMessageIDs wraps the reply. The IDs of queued have no source, since a group that has been in no move does not know its own number.
func (x *execution) attachMessageIDs(queued, followed []MessageID) error {
	held := tenureIn(x.machine.ownership, x.slot)
	list := appendMessageIDs(wire.Append(nil, uint64(x.slot), held.epoch, uint64(held.group)), queued)
	head := resp.AppendBulk(resp.AppendBulk([]byte(queuedHeader), list), appendMessageIDs(nil, followed))
	if x.reply = slices.Insert(x.reply, 0, head...); len(x.reply) > MaxReply {
		return errReplySize
	}
	return nil
}

// HasMessageIDs reports whether a machine's reply is for DetachMessageIDs.
func HasMessageIDs(reply []byte) bool { return bytes.HasPrefix(reply, []byte(queuedHeader)) }

// DetachMessageIDs returns the client's reply, the messages that the write has queued, and the part of its Request.After
// that those will follow. FirstGroups is how many the cluster was born with.
func DetachMessageIDs(reply []byte, firstGroups int) (_ []byte, queued, followed []MessageID) {
	parts := slices.Collect(resp.Elements(reply))
	list, _ := bulkContents(parts[0])
	r := wire.NewReader(list)
	slot, held := uint16(r.Uint()), tenure{r.Uint(), readGroup(r)}
	queued, source := readMessageIDs(r.Rest()), held.start().Group(slot, firstGroups)
	for i := range queued {
		queued[i].Source = source
	}
	list, _ = bulkContents(parts[1])
	return slices.Clone(parts[2]), queued, readMessageIDs(list)
}
