package storage

import (
	"testing"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/replica"
)

// An earlier program would take a birth in the log for damage.
func TestARemovalWithABirthRaisesTheDirectory(t *testing.T) {
	for birth, want := range map[cluster.Birth]level.Level{0: level.Second, 7: level.Third} {
		o := initialized(t)
		s, _ := open(t, o)
		check(t, s.RecordFormat(level.Second))
		check(t, s.Append([]replica.Write{{Removal: cluster.Members{Index: 5, Term: 2, Birth: birth, Voters: []cluster.NodeID{2}}}}))
		check(t, s.Close())
		s, found := open(t, o)
		if got := found.Removals[0]; got.Index != 5 || got.Birth != birth || s.Level() != want {
			t.Errorf("a removal of birth %d came back as %+v, at level %d", birth, got, s.Level())
		}
	}
}
