package kv

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"maps"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
)

// collectionSize is what a record, or a place in the cleanup queue, says of its members.
type collectionSize struct{ count, bytes uint64 }

func uvarints(b []byte, count int) (numbers []uint64) {
	for range count {
		number, n := binary.Uvarint(b)
		numbers, b = append(numbers, number), b[n:]
	}
	return numbers
}

// checkInvariants reads the store's bytes for itself. It checks the count of keys, that
// records are in their slots, that expiry entries match deadlines one to one, and that
// each member is counted by exactly one record or one place in the cleanup queue.
func (g *group) checkInvariants() {
	g.t.Helper()
	state, expiring := &g.machine.state.keys, 0
	claimed, stored := map[[2]uint64]collectionSize{}, map[[2]uint64]collectionSize{}
	claim := func(slot uint64, header []uint64) {
		if _, twice := claimed[[2]uint64{slot, header[0]}]; twice {
			g.t.Fatalf("generation %d has two owners", header[0])
		}
		claimed[[2]uint64{slot, header[0]}] = collectionSize{header[1], header[2]}
	}
	for _, p := range g.pairs(keyspace.SpaceRecord) {
		slot := binary.BigEndian.Uint16(p.key[1:])
		if int(slot) != cluster.Slot(p.key[7:]) {
			g.t.Fatalf("%q is stored in slot %d", p.key[7:], slot)
		}
		if p.value[0]&0x80 != 0 {
			claim(uint64(slot), uvarints(p.value[1:], 6)[3:])
		}
		times := uvarints(p.value[1:], 3)[1:]
		if s := keyspace.Inspect(p.key, p.value); s.Kind == keyspace.KindExpiringHash {
			if emptied := binary.BigEndian.Uint64(s.Value[1:]); emptied != 0 {
				times[0] = min(emptied, cmp.Or(times[0], emptied))
			}
			if isSwept := s.Value[0] >= 16 && binary.BigEndian.Uint64(s.Value[9:]) != 0; isSwept {
				due := max(binary.BigEndian.Uint64(s.Value[9:]), uint64(g.machine.Clock()))
				times[0] = min(due, cmp.Or(times[0], due))
			}
		}
		if hasDiscards := p.value[0]&0x40 != 0; hasDiscards {
			now := uint64(g.machine.Clock())
			times[0] = min(now, cmp.Or(times[0], now)) // the sweep must be due to visit it
		}
		if times[0] != 0 || times[1] != 0 {
			expiring++
			g.checkExpiryEntry(p.key[3:], times[0], times[1])
		}
	}
	for _, p := range g.pairs(keyspace.SpaceCleanup) {
		queued := uvarints(p.value, 4)
		claim(queued[0], queued[1:])
	}
	for _, p := range g.pairs(keyspace.SpaceMember) {
		owner := [2]uint64{uint64(binary.BigEndian.Uint16(p.key[1:])), binary.BigEndian.Uint64(p.key[3:])}
		stored[owner] = collectionSize{stored[owner].count + 1, stored[owner].bytes + uint64(len(p.key[11:])+len(p.value))}
	}
	if !maps.Equal(claimed, stored) {
		g.t.Fatalf("the store has the members %v, and should have %v", stored, claimed)
	}
	got := [...]int{g.count(keyspace.SpaceExpiry), g.count(keyspace.SpaceRecord), g.count(keyspace.SpaceCleanup)}
	if want := [...]int{expiring, int(state.Keys), int(state.Cleanup.End - state.Cleanup.First)}; got != want {
		g.t.Fatalf("stored %v expiry entries, records and collections to clean up; want %v", got, want)
	}
}

func (g *group) checkExpiryEntry(hashAndKey []byte, deadline, at uint64) {
	g.t.Helper()
	sweep, space := g.machine.state.keys.Expiry, []byte{keyspace.SpaceExpiry}
	first := binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(space, uint64(sweep.Next)), uint32(sweep.NextHash))
	entry := append(binary.BigEndian.AppendUint64(space, at), hashAndKey...)
	if _, found, _ := g.store.MemoryStore.Get(entry); !found || at > deadline || bytes.Compare(entry, first) < 0 {
		g.t.Fatalf("the sweep, at %+v, would miss %q, whose deadline is %d", sweep, entry, deadline)
	}
}

func (g *group) pairs(space byte) (pairs []pair) {
	g.check(g.store.MemoryStore.Scan([]byte{space}, []byte{space + 1}, func(key, value []byte) bool {
		pairs = append(pairs, pair{key, value})
		return true
	}))
	return pairs
}
