package kv

import (
	"bytes"
	"testing"

	"github.com/tarrow/holdfast/internal/kv/keyspace"
)

func TestOnePassFindsEachKindOfWrongCount(t *testing.T) {
	for name, lost := range map[string]byte{"nothing": 0, "a key": keyspace.SpaceRecord, "a field": keyspace.SpaceMember} {
		g := newGroup(t)
		g.addFields("hash", 300, "v")
		g.want("OK", "SET", "string", "v")
		g.machine.Save()
		if pairs := g.pairs(lost); lost != 0 {
			g.store.MemoryStore.Delete(bytes.Clone(pairs[len(pairs)-1].key))
		}
		sound := func() bool {
			var counts CountCheck
			g.check(g.store.MemoryStore.Scan(nil, nil, func(key, value []byte) bool { counts.Saw(key, value); return true }))
			return counts.Sound()
		}
		if got := sound(); got != (lost == 0) {
			t.Errorf("with %s lost, Sound is %v", name, got)
		}
		if g.check(MendCounts(g.store.MemoryStore)); !sound() {
			t.Errorf("with %s lost, the mended counts are not sound", name)
		}
	}
}
