package reads

import (
	"testing"

	"github.com/tarrow/holdfast/internal/kv"
)

func TestAReadWaitsForTheWritesThatOverlapItsScope(t *testing.T) {
	key := func(slot uint16, hash uint32) *kv.Request {
		return &kv.Request{Slot: slot, Scope: kv.NamedKeys, Keys: []uint32{hash}}
	}
	whole := func(slot uint16) *kv.Request { return &kv.Request{Slot: slot, Scope: kv.WholeSlot} }
	var u uncommitted
	for i, write := range []*kv.Request{whole(1), key(2, 20), whole(1), key(1, 10), key(3, 30)} {
		p := proposal{index: uint64(i + 1)}
		p.Add(write)
		u.add(p)
	}
	u.forgetUpTo(1)
	for want, reads := range [][]*kv.Request{0: {key(2, 21), whole(4)}, 2: {key(2, 20), whole(2)}, 3: {key(1, 11)}, 4: {key(1, 10), whole(1)}} {
		for _, read := range reads {
			if got := u.lastWrite(read); got != uint64(want) {
				t.Errorf("%+v waits for entry %d, not %d", read, got, want)
			}
		}
	}
}

func TestAReadWaitsForTheLastWriteAfterAnEarlierOneHasCommitted(t *testing.T) {
	var u uncommitted
	key := &kv.Request{Scope: kv.NamedKeys, Keys: []uint32{10}}
	for index := uint64(1); index <= 2; index++ {
		u.add(proposal{index: index, Reach: Reach{keys: key.Keys}})
		u.lastWrite(key) // entries are indexed only for a read
	}
	if u.forgetUpTo(1); u.lastWrite(key) != 2 {
		t.Errorf("it waits for entry %d", u.lastWrite(key))
	}
}
