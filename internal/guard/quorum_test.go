package guard

import (
	"testing"

	"github.com/tarrow/holdfast/internal/cluster"
)

// raftWithLog is a replica whose log has grown since its birth.
type raftWithLog struct{ Raft }

func (raftWithLog) Last() Position { return Position{Term: 2, Index: 9} }

func TestAllTheVotersIncludeAPendingOne(t *testing.T) {
	g := pollingFollower()
	g.raft = raftWithLog{}
	allBut := func(silent cluster.NodeID) func(cluster.NodeID) Trust {
		return func(id cluster.NodeID) Trust {
			if id == silent {
				return Unplaced
			}
			return Suspect
		}
	}
	if !g.Unanimous(allBut(6)) {
		t.Fatal("the five voters need a learner")
	}
	g.SetPendingVoters([]cluster.NodeID{6})
	if g.Unanimous(allBut(6)) {
		t.Error("they are unanimous without the learner whose promotion is in the log")
	}
	if !g.Unanimous(allBut(0)) {
		t.Error("they are not unanimous with it")
	}
}

// Three voters of five are left. This replica is in doubt, and the others have the states that are given.
func TestAShortListIsUnanimousOnlyIfAnAcceptedLossCoversEveryMajority(t *testing.T) {
	trusted, suspect, wentBack := MemberState{Trust: Proven}, MemberState{Trust: Suspect}, MemberState{Trust: Suspect, WentBack: true}
	for others, want := range map[[2]MemberState]bool{
		{trusted, trusted}: false, {suspect, suspect}: false, {wentBack, suspect}: false, {wentBack, trusted}: true, {wentBack, wentBack}: true,
	} {
		g := pollingFollower()
		voters := cluster.Members{Voters: []cluster.NodeID{g.node.Self, g.others[0].ID, g.others[1].ID}}
		g.SetMembers(voters, voters)
		g.raft, g.FullSize, g.node.CensusComplete, g.Recovery.trust = raftWithLog{}, 5, true, Suspect
		g.others[0].MemberState, g.others[1].MemberState = others[0], others[1]
		if got := g.Unanimous(g.trustOf); got != want {
			t.Errorf("beside %+v, the voters are unanimous: %t", others, got)
		}
	}
}
