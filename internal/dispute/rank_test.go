package dispute

import (
	"testing"

	"github.com/tarrow/holdfast/internal/cluster"
)

// A member goes back to a program of level 3, takes an order there alone, and returns with it. The leader's term has not changed.
func TestALeadersVerdictOutranksOneThatAnOlderProgramLeft(t *testing.T) {
	last := Verdict{Term: 7, Number: 1, Index: 10}
	left := verdictOfRank(last.rank() + 1)
	left.Index, left.Kept = 20, []cluster.NodeID{5}
	record := Record{Verdict: Verdict{Term: last.NextTerm(last.Term), Number: 2, Index: 20, Kept: []cluster.NodeID{1}}}
	if record.Accept(left, 1, true) {
		t.Errorf("%+v has overruled the leader's verdict", left)
	}
}
