package kv

import (
	"encoding/binary"

	"github.com/tarrow/holdfast/internal/cluster"
)

// Mark is a place among a slot's messages. A later one is a greater string, also across leaders and moves.
//
// It begins with the slot's epoch and a term. Below the fifth level the leader's own count of messages follows.
// From then on a mark is the same at every replica: loggedTag, the group, an entry's index, and a count within that entry.
type Mark string

const (
	loggedTag = 0xff // above the first byte of any leader's count

	markTagAt      = 16
	loggedMarkSize = markTagAt + 1 + 2 + 8 + 4
)

func leadersMark(epoch, term, count uint64) Mark {
	order := binary.BigEndian
	return Mark(order.AppendUint64(order.AppendUint64(order.AppendUint64(nil, epoch), term), count))
}

// tenure is one group's hold on a slot. That of epoch zero names no group, since a group does not know its own number until its first move.
type tenure struct {
	epoch uint64
	group cluster.GroupID
}

func tenureIn(o *Ownership, slot uint16) tenure {
	if place, found := o.findClaim(int(slot)); found && o.Claims[place].Epoch > 0 {
		return tenure{o.Claims[place].Epoch, o.Claims[place].Group}
	}
	return tenure{}
}

func (t tenure) mark(at Place, count uint32) Mark {
	order, mark := binary.BigEndian, make([]byte, 0, loggedMarkSize)
	mark = append(order.AppendUint64(order.AppendUint64(mark, t.epoch), at.Term), loggedTag)
	return Mark(order.AppendUint32(order.AppendUint64(order.AppendUint16(mark, uint16(t.group)), at.Index), count))
}

// start returns a mark that follows all the messages of earlier tenures, and precedes all of this one's.
func (t tenure) start() Mark { return t.mark(Place{}, 0) }

// IsLogged reports whether the mark comes from a group whose messages pass through its log.
func (m Mark) IsLogged() bool { return len(m) == loggedMarkSize && m[markTagAt] == loggedTag }

// Epoch is that of the slot when the mark was made.
func (m Mark) Epoch() uint64 {
	if len(m) < markTagAt {
		return 0
	}
	return binary.BigEndian.Uint64([]byte(m[:8]))
}

// Group returns the slot's owner in the epoch of a mark that IsLogged, in a cluster that was born with so many groups.
func (m Mark) Group(slot uint16, firstGroups int) cluster.GroupID {
	if m.Epoch() == 0 {
		return cluster.FirstGroupOf(int(slot), firstGroups)
	}
	return cluster.GroupID(binary.BigEndian.Uint16([]byte(m[markTagAt+1:])))
}
