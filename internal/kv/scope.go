package kv

import "github.com/tarrow/holdfast/internal/cluster"

// Scope says what a request may read or change. A leader holds a read back until every earlier
// write whose scope overlaps the read's has committed, so a scope that is too wide only costs
// time, and one that is too narrow allows a stale read. That is why the zero value is the widest.
type Scope uint8

const (
	// WholeGroup is every key of the group.
	WholeGroup Scope = iota
	// WholeSlot is every key of the request's Slot.
	WholeSlot
	// NamedKeys is the request's Keys.
	NamedKeys
	// SeveralSlots is those, and keys of other slots. Such a request goes to no group as it is: see Deal.
	SeveralSlots
)

// firstSlot returns that of the first key in a request's body, or 0 if there is none.
func firstSlot(body []byte) uint16 {
	for key := range keysIn(body) {
		return uint16(cluster.Slot(key))
	}
	return 0
}

// place gives a transaction, or a command that may span slots, its Slot, Scope and Keys. It reads them from the body,
// as the steps of a deal do, so that the two cannot differ. It also takes the hashes of the home's watched keys.
func (r *Request) place(home uint16, watched []uint32) error {
	r.Slot, r.Scope = home, SeveralSlots
	shares, err := r.shares()
	if err != nil {
		return err
	}
	r.Keys = append(watched, shares[0].hashes()...)
	switch {
	case len(shares) > 1:
	case r.HasScript(): // it may use keys that it does not name
		r.Scope, r.Keys = WholeSlot, nil
	default:
		r.Scope = NamedKeys
	}
	return nil
}

// cover widens the request's scope to take in that of another request for the same slot.
func (r *Request) cover(other *Request) {
	if r.Scope = min(r.Scope, other.Scope); r.Scope == NamedKeys {
		r.Keys = append(r.Keys, other.Keys...)
	} else {
		r.Keys = nil
	}
}

// wholeSlotCount stands in an encoded request where the count of keys does. It is a zero written
// in two bytes. Programs from before the fourth level read it as no keys, which is the whole group,
// so it is safe to send at any level.
const wholeSlotCount = "\x80\x00"
