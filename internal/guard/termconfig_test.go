package guard

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

type raftAtTerm struct {
	Raft
	term uint64
}

func (r *raftAtTerm) Term() uint64 { return r.term }

// polledTermConfig is that of n1, over five voters and the learner n6.
var polledTermConfig = TermConfig{Term: 2, MembersIndex: 7}

// pollingFollower is n2, whose poll with mark 10 has been answered by n3: a bare majority.
func pollingFollower() *Group {
	node := NewNode(2, TimingFor(300*time.Millisecond), nil, rand.New(rand.NewPCG(1, 1)), time.Second, 0)
	g := NewGroup(node, &raftAtTerm{term: 2}, Proven, nil)
	members := cluster.Members{Index: 7, Voters: []cluster.NodeID{1, 2, 3, 4, 5}, Learners: []cluster.NodeID{6}}
	g.SetMembers(members, members)
	for _, m := range g.others {
		m.Trust = Proven
	}
	g.following.Support = Support{Leader: 1, Term: 2, Epoch: 1}
	g.Polled(3, 2, 10, 0)
	return g
}

func TestOnlyATrustedMajorityUpholdsATermConfig(t *testing.T) {
	if !pollingFollower().Upheld(polledTermConfig, 1, 10) {
		t.Fatal("three voters of five do not uphold it")
	}
	for what, change := range map[string]func(*Group){
		"n3 answered an earlier poll":      func(g *Group) { g.member(3).polled.mark = 9 },
		"n3 follows a later leader":        func(g *Group) { g.Polled(3, 3, 11, 0) },
		"n3 is known to be suspect":        func(g *Group) { g.member(3).Trust = Suspect },
		"a learner answered in n3's place": func(g *Group) { g.Restarted(3); g.Polled(6, 2, 10, 0) },
		"this replica is suspect":          func(g *Group) { g.Recovery.trust = Suspect },
		"this replica follows nobody":      func(g *Group) { g.following.Support = Support{} },
		"this replica is at a later term":  func(g *Group) { g.raft.(*raftAtTerm).term = 3 },
		"this replica is a learner":        func(g *Group) { g.members.Voters = []cluster.NodeID{1, 3, 4, 5, 6} },
		"the members have changed":         func(g *Group) { g.members.Index++ },
	} {
		g := pollingFollower()
		if change(g); g.Upheld(polledTermConfig, 1, 10) {
			t.Errorf("it is upheld although %s", what)
		}
	}
}

func TestALeaderKnowsOnlyItsOwnTermConfig(t *testing.T) {
	g := pollingFollower()
	g.following.Support, g.Leadership.term = Support{}, 2
	for r, want := range map[TermConfig]bool{polledTermConfig: true, {Term: 1, MembersIndex: 7}: false, {Term: 2, MembersIndex: 6}: false} {
		if g.LeadsIn(r) != want {
			t.Errorf("TermConfigs(%+v) is %v", r, !want)
		}
	}
}

// A peer that has not offered to, such as one with lease reads, is sent none of the messages.
func TestOnlyPeersThatTakePollsAreSentThem(t *testing.T) {
	g := pollingFollower()
	g.node.TakesPolls = true
	offer := func(ids ...cluster.NodeID) (worthIt bool) {
		for _, m := range g.others {
			m.heard, m.heardAt = Heartbeat{Ask: 1, Echo: g.node.now}, g.node.awake
			m.roundTrip, m.Follows.Term = 100*time.Millisecond, 2
		}
		for _, id := range ids {
			g.member(id).heard.TakesPolls = true
		}
		_, worthIt = g.TermConfigToPoll(Hop{Node: 1, Term: 2})
		return worthIt
	}
	if offer(3, 4, 5) || offer(1, 6) {
		t.Error("a read is left to its origin without the leader, or without a majority")
	}
	if !offer(1, 4) || len(g.VotersToPoll()) != 1 {
		t.Errorf("n1 and n4 take polls, and %v are polled", g.VotersToPoll())
	}
}

func TestATermConfigIsOfTheProcessesThatItsLeaderHasMet(t *testing.T) {
	g, r := pollingFollower(), polledTermConfig
	r.Since = time.Second
	if g.Polled(3, 2, 11, r.Since-1); g.Upheld(r, 1, 11) {
		t.Error("a voter counts that has not heard the leader since")
	}
	if g.Polled(3, 2, 12, r.Since); !g.Upheld(r, 1, 12) {
		t.Error("a voter that has heard the leader since does not count")
	}
	g.following.Support, g.Leadership.term = Support{}, 2
	if g.member(3).metAt = r.Since + 1; g.LeadsIn(r) {
		t.Error("the leader leaves a read to its origin, although it has met a new process of a voter since")
	}
}
