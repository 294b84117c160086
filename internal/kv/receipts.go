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
const (
	receiptAbsent  = '0'
	receiptPresent = '1'
	receiptTooOld  = '?' // it would have been forgotten by now, or never stored
)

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

func (x *execution) receiptKey(id ID) (key []byte, isKept bool) {
	ids := &x.machine.internalIDs
	return ids.key(x, &Request{ID: id, Slot: x.slot}), id.date() >= ids.oldest(x.Now)
}

// storeReceipts takes a post's topics and texts.
func (x *execution) storeReceipts(items [][]byte) {
	for ; len(items) >= 2; items = items[2:] {
		if !isReceipt(items[0]) {
			continue
		}
		id := ID(items[0][receiptSize-len(ID{}):])
		if key, isKept := x.receiptKey(id); isKept && x.Meter.Charge(work.PriceChange) {
			x.Draft.Set(key, make([]byte, digestSize))
			x.machine.internalIDs.note(id, x.Now)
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
	var found []byte
	for _, id := range args[1:] {
		if len(id) != len(ID{}) {
			return errMalformed
		} else if !x.Meter.Charge(work.PriceGet) {
			return errTooMuchWork
		}
		key, isKept := x.receiptKey(ID(id))
		switch _, stored, err := x.Draft.Get(key); {
		case err != nil:
			x.Fail(err)
		case stored:
			found = append(found, receiptPresent)
		case isKept:
			found = append(found, receiptAbsent)
		default:
			found = append(found, receiptTooOld)
		}
	}
	return x.status(string(found))
}

// PostOfLosses takes the reply to FindReceipts. It returns a post with an erased message for each topic that may have lost
// one, which closes that topic's subscribers. The post has no body if there is none.
//
// A receipt that is too old for its group counts as absent only if the notice is old too. Otherwise the groups' clocks differ,
// and every message would close its subscribers.
func PostOfLosses(notices []Notice, reply []byte) (post Request, answered bool) {
	found := bytes.TrimSpace(reply[1:])
	if resp.Kind(reply[0]) != resp.Simple || len(found) != len(notices) {
		return post, false
	}
	posted := map[string]bool{}
	for i, n := range notices {
		if found[i] == receiptPresent || found[i] == receiptTooOld && !n.isOld {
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
