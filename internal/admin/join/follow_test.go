package join

import (
	"testing"

	"github.com/tarrow/holdfast/internal/cluster"
)

// withRetiredJoiner describes a founder and a node that has joined, which the register marks as retired.
func withRetiredJoiner() (d cluster.Description, founder, joined cluster.Node) {
	founder, joined = cluster.Node{ID: 1, Name: "n1"}, cluster.Node{ID: 2, Name: "n2", Added: true, Retired: true}
	d.File = &cluster.Config{Nodes: cluster.Nodes{founder}}
	d.Register = cluster.Register{Cluster: 1, Revision: 1, Records: []cluster.Record{{Node: founder}, {Node: joined}}}
	return d, founder, joined
}

var withdrawal = cluster.Node{Name: "n2", Retired: false}

func TestAMarkOfARetiredNodeIsWithdrawnWithItsEntry(t *testing.T) {
	known, founder, joined := withRetiredJoiner()
	p := publishedOf(&cluster.Config{Nodes: cluster.Nodes{founder, joined}})
	proposal, due := p.next(known, founder)
	if !due || proposal.Kind != cluster.Retire || proposal.Node != withdrawal {
		t.Fatalf("the file no longer lists n2, and the proposal is %+v, due: %t", proposal, due)
	}
	p.note(proposal)
	if proposal, due := p.next(known, founder); due {
		t.Errorf("%+v follows", proposal)
	}
}

func TestANodeThatRunsWithdrawsAMarkThatItsOwnFileLacks(t *testing.T) {
	for _, ownFileMarks := range []bool{false, true} {
		known, _, joined := withRetiredJoiner()
		if known.FileIsCopy = !ownFileMarks; ownFileMarks {
			known.File.Nodes = append(known.File.Nodes, joined)
		}
		if proposal, due := publishedOf(known.File).next(known, joined); due == ownFileMarks || due && proposal.Node != withdrawal {
			t.Errorf("with ownFileMarks = %t, the proposal is %+v, due: %t", ownFileMarks, proposal, due)
		}
	}
}
