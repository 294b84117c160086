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
	cut.VoteState.Doubtful = true
	check(t, s.Append([]replica.Write{write}))
	check(t, s.Append([]replica.Write{cut}))
	check(t, s.Close())
	if left := inspect(t, o).Replicas[0]; len(left.Entries) != 2 || !left.VoteState.Doubtful {
		t.Errorf("%d entries are left, with the vote %+v", len(left.Entries), left.VoteState)
	}
}
