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
