package dispute

import (
	"fmt"
	"reflect"
	"testing"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/wire"
)

var five = cluster.Members{Voters: []cluster.NodeID{1, 2, 3, 4, 5}}

// round gives node n the sum sums[n-1], unless that is a dot. Every copy is independent.
func round(sums string) Round {
	r := Round{}
	for i, sum := range sums {
		if node := cluster.NodeID(i + 1); sum != '.' {
			r[node] = Sum{uint64(sum), node}
		}
	}
	return r
}

func describe(sides []Side) (text string) {
	for _, side := range sides {
		text += fmt.Sprint(side.Nodes())
	}
	return text
}

func TestSidesFollowTheRounds(t *testing.T) {
	for _, c := range []struct {
		name   string
		rounds []string
		want   string
	}{
		{"equal sums open nothing", []string{"aaaa."}, ""},
		{"a member that is not heard is on no side", []string{"aab.."}, "[1 2][3]"},
		{"it joins a side later", []string{"aab..", "c..c."}, "[1 2 4][3]"},
		{"a member that falls silent keeps its side", []string{"aaab.", "c..d."}, "[1 2 3][4]"},
		{"unless that side comes apart", []string{"aaab.", "cd..."}, "[1][2][4]"},
		{"sides that prove equal merge", []string{"ab...", "c.d..", ".ee.."}, "[1][2 3]"},
	} {
		var split Split
		for i, sums := range c.rounds {
			split.Compare(uint64(i+1), round(sums))
		}
		if got := describe(split.Sides); got != c.want {
			t.Errorf("%s: the sides are %s, want %s", c.name, got, c.want)
		}
	}
}

func TestALateRoundDoesNotUndoASplit(t *testing.T) {
	var split Split
	split.Compare(9, round("aab.."))
	if split.Compare(8, round("ccc..")); describe(split.Sides) != "[1 2][3]" {
		t.Errorf("the sides are %s", describe(split.Sides))
	}
}

func TestOnlyCopiesThatAgreeInBothWaysAreKeptTogether(t *testing.T) {
	var r Record
	r.Splits[Hash].Compare(1, round("aaaab"))
	r.Splits[Digest].Compare(2, round("cc..d"))
	if got := fmt.Sprint(r.Agreeing(1), r.Agreeing(3)); got != "[1 2] [3]" {
		t.Errorf("nodes 1 and 3 agree with %s", got)
	}
}

func TestAVerdictSettlesOnlyItsOwnDispute(t *testing.T) {
	var r Record
	first, rival := Verdict{Number: 1, Index: 10, Kept: []cluster.NodeID{1}}, Verdict{Number: 1, Index: 11, Kept: []cluster.NodeID{1, 2}}
	r.Splits[Hash].Compare(5, round("ab..."))
	if !r.Accept(first, 1, true) || r.Unsettled() {
		t.Fatalf("after its verdict, the kept copy's record is %+v", r)
	}
	r.Splits[Hash].Compare(20, round("ab..."))
	if r.Accept(first, 1, true) || !r.Accept(rival, 1, true) || !r.Open() {
		t.Errorf("after more verdicts on the first dispute, the record of the second is %+v", r)
	}
}

func TestALaterMemberHasNothingToGiveUp(t *testing.T) {
	var empty, returned Record
	verdict := Verdict{Number: 1, Kept: []cluster.NodeID{1}}
	empty.Accept(verdict, 2, false)
	if returned.Accept(verdict, 2, true); empty.Rejected || !returned.Rejected {
		t.Errorf("rejected: an empty replica %t, and one that was away %t", empty.Rejected, returned.Rejected)
	}
}

func TestALearnerIsNoPartOfAMajority(t *testing.T) {
	if (Side{{1, 1}, {2, 2}, {6, 6}}).IsMajority(five) {
		t.Error("two voters and a learner are a majority of five")
	}
}

func TestARecordSurvivesItsEncoding(t *testing.T) {
	want := Record{Source: 3, CopiedAt: 4, Rejected: true, Verdict: Verdict{9, 5, 6, []cluster.NodeID{1, 2}, 2}}
	want.Splits[Hash].Compare(7, round("aab.."))
	want.Splits[Digest].Compare(8, round("a.b.b"))
	encoded := want.Append(nil)
	if r := wire.NewReader(encoded); !reflect.DeepEqual(ReadRecord(r), want) || r.Close() != nil {
		t.Errorf("%x is not read as %+v", encoded, want)
	}
	for size := range encoded {
		r := wire.NewReader(encoded[:size])
		if ReadRecord(r); r.Close() == nil {
			t.Errorf("the first %d bytes pass for a record", size)
		}
	}
}
