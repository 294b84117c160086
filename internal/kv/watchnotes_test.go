package kv

import (
	"testing"

	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/level"
)

func (g *group) applyOwn(req Request) {
	g.t.Helper()
	g.tickets++
	req.ID = InternalID(g.now, 1, g.tickets)
	g.check(g.machine.Advance(g.now, 0))
	result, err := g.machine.Apply(&req)
	if g.check(err); NoteFailed(result.Reply) {
		g.t.Fatalf("got %q", result.Reply)
	}
}

func TestNotesOfWatchesAreBoundedAndEnd(t *testing.T) {
	const watches = 1000
	for l, want := range map[level.Level]int{level.Second: 0, level.Third: 1} {
		g := newGroupAt(t, l)
		for number := range uint64(watches) {
			g.applyOwn(Watcher{Number: number}.Note([][]byte{[]byte("k")}))
		}
		stored, _, _ := g.store.Get([]byte{keyspace.SpaceWatches, 0, 0})
		if size, records := len(stored), g.count(keyspace.SpaceWatches); size > maxNoteBytes || records != want {
			t.Errorf("level %d has %d records of notes, with %d bytes", l, records, size)
		}
		for number := range uint64(watches) {
			g.applyOwn(Watcher{Number: number}.End())
		}
		if left := g.count(keyspace.SpaceWatches); left != 0 {
			t.Errorf("level %d is left with %d records of notes", l, left)
		}
	}
}
