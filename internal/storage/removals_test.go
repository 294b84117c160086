package storage

import (
	"testing"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/replica"
)

// An earlier program would take a birth in the log for damage.
func TestARemovalKeepsItsBirthOnlyFromTheThirdLevel(t *testing.T) {
	for l, want := range map[level.Level]cluster.Birth{level.Second: 0, level.Third: 7} {
		o := initialized(t)
		s, _ := open(t, o)
		check(t, s.recordFormat(l))
		check(t, s.Append([]replica.Write{{Removal: cluster.Members{Index: 5, Term: 2, Birth: 7, Voters: []cluster.NodeID{2}}}}))
		check(t, s.Close())
		if got := inspect(t, o).Removals[0]; got.Index != 5 || got.Birth != want {
			t.Errorf("at level %d the removal came back as %+v", l, got)
		}
	}
}
