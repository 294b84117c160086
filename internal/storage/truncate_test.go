package storage

import (
	"testing"

	"github.com/tarrow/holdfast/internal/replica"
)

func TestAWriteWithNoEntriesCanTruncateTheLog(t *testing.T) {
	o := initialized(t)
	s, found := open(t, o)
	saved := found.Replicas[0]
	write := writeOf(saved.Group, saved.Prev, saved.Prev.Term, 5)
	cut := replica.Write{Group: saved.Group, VoteState: write.VoteState, Prev: replica.PositionOf(write.Entries[1]), Truncates: true}
	check(t, s.Append([]replica.Write{write}))
	check(t, s.Append([]replica.Write{cut}))
	check(t, s.Close())
	if left := inspect(t, o).Replicas[0].Entries; len(left) != 2 {
		t.Errorf("%d entries are left", len(left))
	}
}
