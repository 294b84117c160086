package kv

import (
	"bytes"
	"encoding/binary"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/kv/work"
	"github.com/tarrow/holdfast/internal/resp"
)

// The messages of a script or transaction are posted by its client's node, which may fail to. So from the fifth level on,
// the last of them for each slot is followed by a receipt, which that slot's group stores as it does an internal ID.
// The group that ran the write later asks for the receipt: see outbox.go.

const (
	// receiptKind begins the topic that stands for a receipt in a post. The slot and an ID follow, and it has no text.
	receiptKind Topic = "r"
	receiptSize       = len(receiptKind) + 2 + len(ID{})

	findReceiptsName = "receipts" // then their IDs
)

// What a group says of a receipt.
const receiptAbsent, receiptPresent = '0', '1'

// A receipt is stored under the end of the period in which it came, by its own group's clock, so the two groups' clocks need
// not agree. One that came before the last few periods counts as absent.
const receiptPeriodMilli, receiptPeriods = 30_000, 3

var findReceiptsSpec = Spec{Name: findReceiptsName, Arity: -2, run: findReceipts}

// newReceiptID is dated by the log's clock. The rest tells it from those of other groups, requests and slots.
func (x *execution) newReceiptID(forSlot uint16) ID {
	at := x.machine.additions.inHand
	return InternalID(x.Now, forSlot, xxhash.Sum64(fmt.Appendf(nil, "%d %d %d %d", x.slot, at.Term, at.Index, x.Meter.Spent())))
}

func receiptTopic(slot uint16, id ID) Topic {
	return Topic(append(binary.BigEndian.AppendUint16([]byte(receiptKind), slot), id[:]...))
}

// isReceipt takes a topic as a post has it.
func isReceipt(topic []byte) bool {
	return len(topic) == receiptSize && topic[0]&^erasedBit == receiptKind[0]
}

// IsReceipt reports whether a post from DetachPosts is the receipt for the earlier ones of its slot.
// It must be sent only with or after those, and only if none of them has failed.
func (r *Request) IsReceipt() bool {
	_, rest := cutItem(r.Body)
	topic, _ := cutItem(rest)
	return isReceipt(topic)
}

// storedReceipt returns the ID under which a receipt is stored, if it came so many periods ago.
func (x *execution) storedReceipt(id []byte, periodsAgo int64) *Request {
	date := (x.Now/receiptPeriodMilli + 1 - periodsAgo) * receiptPeriodMilli
	return &Request{ID: InternalID(date, 0, xxhash.Sum64(id)), Slot: x.slot}
}

// storeReceipts takes a post's topics and texts.
func (x *execution) storeReceipts(items [][]byte) {
	for ids := &x.machine.internalIDs; len(items) >= 2; items = items[2:] {
		if isReceipt(items[0]) && x.Meter.Charge(work.PriceChange) {
			stored := x.storedReceipt(items[0][receiptSize-len(ID{}):], 0)
			x.Draft.Set(ids.key(x, stored), make([]byte, digestSize))
			ids.note(stored.ID, x.Now)
		}
	}
}

// FindReceipts returns the read that asks for the receipts of some notices, which must be for one slot.
func FindReceipts(notices []Notice) Request {
	body := appendItem(nil, findReceiptsName)
	for _, n := range notices {
		body = appendItem(body, n.receipt[:])
	}
	return Request{Slot: notices[0].Slot, Scope: NamedKeys, Keys: []uint32{keyspace.Hash(body)}, Body: body}
}

func findReceipts(x *execution, args [][]byte) error {
	found := bytes.Repeat([]byte{receiptAbsent}, len(args)-1)
	for i, id := range args[1:] {
		for ago := int64(0); ago < receiptPeriods && found[i] == receiptAbsent; ago++ {
			if !x.Meter.Charge(work.PriceGet) {
				return errTooMuchWork
			}
			if _, stored, err := x.Draft.Get(x.machine.internalIDs.key(x, x.storedReceipt(id, ago))); err != nil {
				x.Fail(err)
			} else if stored {
				found[i] = receiptPresent
			}
		}
	}
	return x.status(string(found))
}

// PostOfLosses takes the reply to FindReceipts. It returns a post with an erased message for each topic that may have lost
// one, which closes that topic's subscribers. The post has no body if there is none.
func PostOfLosses(notices []Notice, reply []byte) (post Request, answered bool) {
	found := bytes.TrimSpace(reply[1:])
	if resp.Kind(reply[0]) != resp.Simple || len(found) != len(notices) {
		return post, false
	}
	posted := map[string]bool{}
	for i, n := range notices {
		if found[i] == receiptPresent {
			continue
		}
		topics, _ := splitItems(nil, n.topics)
		for _, topic := range topics {
			if !posted[string(topic)] {
				posted[string(topic)] = true
				post.JoinPost(Post(Topic(topic), nil).Erased())
			}
		}
	}
	return post, true
}
