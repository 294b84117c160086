package dispute

import (
	"reflect"
	"testing"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/wire"
)

func verdict(term, number uint64, named cluster.NodeID) Verdict {
	return Verdict{Term: term, Number: number, Index: 10, Kept: []cluster.NodeID{named}, Named: named}
}

func TestAMemberFollowsOnlyTheLatestLeader(t *testing.T) {
	first, second := verdict(3, 1, 1), verdict(3, 2, 2)
	for _, c := range []struct {
		name              string
		own, leader, want Ballot
	}{
		{"a promise keeps what was accepted", Ballot{3, 3, first}, Ballot{Promised: 4}, Ballot{4, 3, first}},
		{"what a leader accepted earlier is no proposal", Ballot{}, Ballot{4, 3, first}, Ballot{Promised: 4}},
		{"a proposal needs no promise first", Ballot{}, Ballot{3, 3, first}, Ballot{3, 3, first}},
		{"an earlier leader is refused", Ballot{Promised: 4}, Ballot{3, 3, first}, Ballot{Promised: 4}},
		{"a late message undoes nothing", Ballot{3, 3, second}, Ballot{3, 3, first}, Ballot{3, 3, second}},
		{"a later leader may drop an order", Ballot{3, 3, first}, Ballot{Promised: 4, Term: 4}, Ballot{Promised: 4, Term: 4}},
	} {
		if got := c.own.Follow(c.leader); !got.Equal(c.want) {
			t.Errorf("%s: got %+v", c.name, got)
		}
	}
}

func TestALeaderResumesWithTheLatestProposal(t *testing.T) {
	interrupted, ofLevelThree := verdict(3, 1, 1), verdict(0, 1, 2)
	for _, c := range []struct {
		name          string
		promises      []Ballot
		inForce, want Verdict
	}{
		{"one that may have been chosen", []Ballot{{Promised: 5}, {5, 3, interrupted}}, Verdict{}, interrupted},
		{"unless a later leader dropped it", []Ballot{{5, 3, interrupted}, {Promised: 5, Term: 4}}, Verdict{}, Verdict{}},
		{"or an older program settled that dispute", []Ballot{{5, 3, interrupted}}, ofLevelThree, ofLevelThree},
		{"or a later order is in force", []Ballot{{5, 3, verdict(3, 2, 1)}}, verdict(4, 1, 2), verdict(4, 1, 2)},
	} {
		if got := (Ballot{Promised: 5}).Resume(c.promises, c.inForce); !got.Equal(Ballot{5, 5, c.want}) {
			t.Errorf("%s: got %+v", c.name, got)
		}
	}
}

// The earlier order may be one that a program of level 3 took alone, or one whose ballots were all lost.
func TestAnEarlierOrderNeverReplacesALaterOne(t *testing.T) {
	for _, earlier := range []Verdict{verdict(0, 1, 5), verdict(0, 2, 5), verdict(3, 1, 5), verdict(3, 2, 5)} {
		earlier.Index = 99
		later := verdict(4, 1, 1)
		stayed, returned := Record{Verdict: later}, Record{Verdict: earlier}
		if stayed.Accept(earlier, 1, true) || !returned.Accept(later, 5, true) || !returned.Rejected {
			t.Errorf("%+v prevails over %+v", earlier, later)
		}
	}
}

func TestABallotSurvivesItsEncoding(t *testing.T) {
	want := Ballot{7, 6, verdict(5, 4, 3)}
	if r := wire.NewReader(want.Append(nil)); !reflect.DeepEqual(ReadBallot(r), want) || r.Close() != nil {
		t.Errorf("%x is not read as %+v", want.Append(nil), want)
	}
}
