package replica

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/guard"
)

// idleEnv is a node whose state machine never gets round to its work.
type idleEnv struct{ Env }

func (idleEnv) Send(cluster.NodeID, Message)           {}
func (idleEnv) Save(Write) uint64                      { return 1 }
func (idleEnv) Apply([]*raftpb.Entry, cluster.Members) {}
func (idleEnv) ForgetArchive()                         {}
func (idleEnv) Report(guard.Event)                     {}

// followerOf returns a new replica on node 1, and a function that gives it appends from node 2.
// Each has one entry, and commits the one before.
func followerOf(pool *Pool, group cluster.GroupID) (r *Replica, receive func(count, bytes int)) {
	last := Position{Term: cluster.FoundingIndex, Index: cluster.FoundingIndex}
	members := cluster.Members{Index: last.Index, Term: last.Term, Voters: []cluster.NodeID{1, 2, 3}}
	r = New(pool, idleEnv{}, Saved{Group: group, VoteState: VoteState{Term: last.Term}, Prev: last, Applied: last, Members: members}, members)
	return r, func(count, bytes int) {
		for range count {
			e := &raftpb.Entry{Term: new(uint64(2)), Index: new(last.Index + 1), Data: make([]byte, bytes)}
			r.Receive(2, Message{Raft: &raftpb.Message{
				Type: raftpb.MsgApp.Enum(), Term: e.Term, Index: new(last.Index), LogTerm: new(last.Term),
				Commit: new(last.Index), Entries: []*raftpb.Entry{e},
			}})
			last = PositionOf(e)
			pool.Tick()
		}
	}
}

func TestOneGroupsBacklogHoldsUpNoOther(t *testing.T) {
	for _, megabytes := range []int{8, 48} {
		node := guard.NewNode(1, guard.TimingFor(cluster.DefaultElectionTimeout), func(id cluster.NodeID) string { return fmt.Sprint(id) }, rand.New(rand.NewPCG(1, 1)), 0, 1)
		pool := NewPool(node, PoolConfig{})
		busy, giveBusy := followerOf(pool, 0)
		other, giveOther := followerOf(pool, 1)
		giveBusy(megabytes, 1<<20)
		giveOther(100, 100)
		if taken := other.Last().Index - cluster.FoundingIndex; taken != 100 {
			t.Errorf("beside a group that was sent %d MiB, another took %d of its 100 small appends", megabytes, taken)
		}
		if busy.backlog > maxBacklogBytes+2<<20 {
			t.Errorf("the busy group has %d bytes to apply, and the bound is %d", busy.backlog, maxBacklogBytes)
		}
	}
}

// An append that waits for room can outlive its leader. A pre-vote raises no term, so
// Raft would take that append for word from a live leader and give up the campaign.
func TestHeldAppendEndsNoCampaign(t *testing.T) {
	node := guard.NewNode(1, guard.TimingFor(cluster.DefaultElectionTimeout), func(id cluster.NodeID) string { return fmt.Sprint(id) }, rand.New(rand.NewPCG(1, 1)), 0, 1)
	pool := NewPool(node, PoolConfig{})
	r, give := followerOf(pool, 0)
	give(2, maxBacklogBytes+1) // the second commits the first, which fills the backlog
	give(1, 100)
	if held := r.appends.stream.early; len(held) != 1 || !r.appends.fits(held[0]) {
		t.Fatalf("%d appends are held, want one that waits only for room", len(held))
	}
	term, last := r.Term(), r.Last()

	(*guarded)(r).Campaign(term, nil)
	r.drain()
	if r.role != raft.StatePreCandidate || r.Term() != term {
		t.Fatalf("the campaign began as %v in term %d, want a pre-candidate in term %d", r.role, r.Term(), term)
	}

	r.Applied([]*raftpb.Entry{{Index: new(r.Released()), Data: make([]byte, maxBacklogBytes+1)}})
	pool.Tick()
	if !r.appends.hasRoom() {
		t.Fatalf("there is still no room, with %d bytes to apply", r.backlog)
	}
	r.Tick()
	if r.role != raft.StatePreCandidate || r.Last() != last {
		t.Errorf("once there was room, the replica was %v with its log at %v, want a pre-candidate still at %v", r.role, r.Last(), last)
	}
}
