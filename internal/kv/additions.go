package kv

import (
	"slices"

	"github.com/cespare/xxhash/v2"
)

const (
	// A machine remembers an addition until it is this old, which is longer than any request is held, or until it has this many.
	additionTTLMilli = 5000
	maxAdditions     = 1 << 16
)

// additions is a machine's short history of the entries that were added to streams, by which it tells what "$" stood
// for at an earlier place in the log. It is only in memory, and only looks read it.
type additions struct {
	list []addedEntry // oldest first
	// The list is complete for the log's entries after forgotten, up to the one in hand.
	forgotten, inHand Place
	// unlistedUntil is the latest time of an addition that the list may lack, such as one that came with a slot or a snapshot.
	unlistedUntil int64
}

type addedEntry struct {
	key       uint64 // its hash
	place     Place
	unixMilli int64
	follows   streamID // the stream's last ID until then
}

// BeginEntry tells the machine which entry of the log it is about to apply.
func (m *Machine) BeginEntry(place Place) {
	m.beginTerm(place.Term)
	a := &m.additions
	if a.inHand.Index == 0 {
		a.forgotten = Place{place.Term, place.Index - 1} // its true term may be earlier
		a.unlistedUntil = m.state.clock
	}
	a.inHand = place
	for len(a.list) > maxAdditions || len(a.list) > 0 && m.state.clock-a.list[0].unixMilli > additionTTLMilli {
		a.unlistedUntil = max(a.unlistedUntil, a.list[0].unixMilli)
		a.forgotten, a.list = a.list[0].place, a.list[1:]
	}
	if len(a.list) == 0 {
		a.list = nil
	}
}

func (x *execution) noteAddition(key []byte, follows streamID) {
	if a := &x.machine.additions; a.inHand.Index != 0 {
		a.list = append(a.list, addedEntry{xxhash.Sum64(key), a.inHand, x.Now, follows})
	}
}

// rewind takes the last IDs of some streams, by the hashes of their keys, back to what they were at a place in the log.
// It returns the latest time at which any of them may have been added to up to there, or zero.
func (a *additions) rewind(lastIDs map[uint64]streamID, to Place) (unixMilli int64, known bool) {
	if len(lastIDs) == 0 {
		return 0, true
	}
	for _, added := range slices.Backward(a.list) {
		switch _, wanted := lastIDs[added.key]; {
		case !wanted:
		case !added.place.follows(to):
			return max(added.unixMilli, a.unlistedUntil), true
		default:
			lastIDs[added.key] = added.follows
		}
	}
	for _, id := range lastIDs {
		if id != (streamID{}) {
			unixMilli = a.unlistedUntil
		}
	}
	return unixMilli, to == noBound || a.inHand.Index != 0 && (to.Index == a.forgotten.Index || to.follows(a.forgotten))
}
