package guard

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// namingRaft is a leader's log in term 2, whose first entry is committed.
type namingRaft struct{ Raft }

func (r *namingRaft) Commit() uint64      { return 9 }
func (r *namingRaft) Committed() Position { return Position{Term: 2, Index: 9} }
func (r *namingRaft) Installing() bool    { return false }
func (r *namingRaft) AppendEmpty() uint64 { return 10 }

func (r *namingRaft) AppendHolders(cluster.Holders) uint64 { return r.AppendEmpty() }

var earlier, present = cluster.Process{Epoch: 5, Start: 10}, cluster.Process{Epoch: 7, Start: 20}

// namingLeader is the present process of n1, which leads three voters. Its log names the given process for each.
func namingLeader(trust Trust, holder cluster.Process) *Group {
	node := NewNode(1, TimingFor(300*time.Millisecond), nil, rand.New(rand.NewPCG(1, 1)), time.Second, present.Start)
	node.Epoch = present.Epoch
	g := NewGroup(node, &namingRaft{}, trust, nil)
	members := cluster.Members{Index: 7, Voters: []cluster.NodeID{1, 2, 3}}
	g.SetMembers(members, members)
	g.Leadership.term = 2
	holders := cluster.Holders{{Node: 1, Process: holder}, {Node: 2, Process: holder}, {Node: 3, Process: holder}}
	g.SetHolders(holders, holders)
	return g
}

func hear(g *Group, from cluster.NodeID, p cluster.Process, trust Trust, echo time.Duration) {
	g.member(from).heard.Echo = echo
	g.Receive(from, StateUpdate{Version: 1, MemberState: MemberState{
		Term: 2, Trust: trust, Serial: 1, Process: p, Named: trust.Trusted(), Follows: Support{Leader: 1, Term: 2},
	}})
}

func TestWhichProcessesAHolderSupersedes(t *testing.T) {
	for _, c := range []struct {
		what        string
		process     cluster.Process
		named, want bool
	}{
		{"itself", present, true, false},
		{"its restart with a seal", cluster.Process{Epoch: 7, Start: 21}, true, false},
		{"an earlier process of its epoch", cluster.Process{Epoch: 7, Start: 19}, true, true},
		{"a former holder with a higher count", cluster.Process{Epoch: 5, Start: 30}, true, true},
		{"a later process that was vouched for", cluster.Process{Epoch: 5, Start: 30}, false, false},
		{"an earlier process that was vouched for", earlier, false, true},
		{"a process that has not said which it is", cluster.Process{}, false, true},
	} {
		if got := supersedes(present, c.process, c.named); got != c.want {
			t.Errorf("for %s it is %v", c.what, got)
		}
	}
}

func TestALeaderNamesAndProvesOnlyALiveProcessThatKnowsItIsInDoubt(t *testing.T) {
	for _, c := range []struct {
		what  string
		trust Trust
		echo  time.Duration
		want  bool
	}{
		{"a suspect", Suspect, time.Second, true},
		{"a suspect that may have died before its successor was named", Suspect, time.Second - 1, false},
		{"a superseded process that takes itself for proven", Proven, time.Second, false},
	} {
		g := namingLeader(Proven, present)
		hear(g, 2, earlier, c.trust, c.echo)
		if named := g.Leadership.holdersToName().Of(2).Process == earlier; named != c.want {
			t.Errorf("%s: named is %v", c.what, named)
		}
		if g.Leadership.makeProofs(); !c.want && g.member(2).proving != (Proof{}) {
			t.Errorf("%s is proved by an entry that does not name it", c.what)
		}
	}
}

func TestASuspectLeaderIsProvenOnlyOnceItHoldsItsPlace(t *testing.T) {
	for holder, want := range map[cluster.Process]Trust{earlier: Suspect, present: Proven} {
		g := namingLeader(Suspect, holder)
		if g.Recovery.checkProof(g.raft, 2, g.usesHolders); g.Recovery.trust != want {
			t.Errorf("with the holder %+v its trust is %d", holder, g.Recovery.trust)
		}
	}
}

func TestASuspectLeaderDoesNotCountItselfForARead(t *testing.T) {
	for trust, want := range map[Trust]bool{Suspect: false, Proven: true} {
		g := namingLeader(trust, present)
		hear(g, 2, present, Proven, time.Second)
		if confirmed, termConfigs := g.Leadership.Confirmed(0), g.LeadsIn(TermConfig{Term: 2, MembersIndex: 7}); confirmed != want || termConfigs != want {
			t.Errorf("with trust %d, confirmed is %v and TermConfigs is %v", trust, confirmed, termConfigs)
		}
	}
}

// The proof may be of an entry before the one that names the other process.
func TestAnotherHolderVoidsAProofInTheMaking(t *testing.T) {
	r := &namingLeader(Suspect, present).Recovery
	serial := r.serial
	r.provenAt = 9
	if r.TookHolder(earlier); r.provenAt != 0 || r.serial == serial {
		t.Error("the proof still stands")
	}
}

func TestOnlyATrustedProcessThatIsSupersededHasEvidenceOfLoss(t *testing.T) {
	for trust, want := range map[Trust]bool{Suspect: false, Proven: true} {
		g := namingLeader(trust, present)
		if g.Recovery.TookHolder(earlier); g.node.RolledBack() != want {
			t.Errorf("with trust %d, rolled back is %v", trust, !want)
		}
	}
}

func TestAProcessThatTakesItsSuccessorsEntryIsASuspect(t *testing.T) {
	successor := cluster.Process{Epoch: 9, Start: 30}
	for holder, want := range map[cluster.Process]Trust{present: Proven, successor: Suspect} {
		r := &namingLeader(Proven, present).Recovery
		if r.TookHolder(holder); r.Trust() != want {
			t.Errorf("with the holder %+v its trust is %d", holder, r.Trust())
		}
	}
}
