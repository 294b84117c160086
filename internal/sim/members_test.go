package sim

import (
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/replica"
)

// operators change members. Several work at once, and none knows of the others.
type operators struct {
	// fewestVoters is how far they force a group to shrink in this run. If that is not at
	// all, they ask for any removal, and the leader must refuse.
	fewestVoters int
	working      int
	proposals    []proposal
}

const maxOperators = 3

// proposal is a change that a leader has accepted.
type proposal struct {
	group cluster.GroupID
	term  uint64
	// next is the list that it would make. Its Index is still that of the list before.
	next cluster.Members
}

func newOperators(c *Cluster) operators {
	founded := c.Config.Replicas
	return operators{fewestVoters: pick(c.random, founded, founded, 1+c.random.IntN(founded))}
}

// possibleLists returns a group's members, and those that a proposal may yet make.
func (f *faults) possibleLists(g cluster.GroupID) []cluster.Members {
	r := f.records.of(g)
	lists := []cluster.Members{r.members}
	for _, p := range f.proposals {
		superseded := len(r.applied) > 0 && r.applied[len(r.applied)-1].GetTerm() > p.term
		if p.group == g && p.next.Index == r.members.Index && !superseded {
			lists = append(lists, p.next)
		}
	}
	return lists
}

func withChange(list cluster.Members, change replica.Change) cluster.Members {
	list.Voters = slices.DeleteFunc(slices.Clone(list.Voters), func(id cluster.NodeID) bool { return id == change.Node })
	if change.Kind == replica.Promote {
		list.Voters = append(list.Voters, change.Node)
	}
	return list
}

// permits reports whether the cluster's promises would still apply after a change.
func (f *faults) permits(g cluster.GroupID, change replica.Change) bool {
	f.forgetMendedLosses()
	next := withChange(f.Members(g), change)
	keepsSpared := f.spared == nil || g != f.sparedIn || !f.isSpared(f.Node(change.Node)) && isMajority(f.spared, g, next)
	tooFew := change.Force && len(next.Voters) < f.fewestVoters
	return !tooFew && len(next.Voters) <= cluster.MaxReplicas+1 && keepsSpared && f.survivable(g, next)
}

// ask puts a change to the leader, and reports whether it is in effect.
func (f *faults) ask(g cluster.GroupID, change replica.Change) (done bool) {
	if leader := f.Leader(g); leader != nil {
		leader.Do(func(*core.Core) {}) // what it has yet to read may commit a change
	}
	leader := f.Leader(g)
	if change.Force = f.fewestVoters < f.Config.Replicas; len(f.Members(g).Voters) < f.fewestVoters {
		f.Failf("group %d has shrunk to %+v without being forced", g, f.Members(g))
	}
	if done = change.Done(f.Members(g)); done || leader == nil || !f.permits(g, change) {
		return done
	}
	leader.Do(func(h *core.Core) {
		next := withChange(f.Members(g), change)
		_, err := h.Replicas.Change(g, change)
		leader.tracef("g%d is asked for change %+v: error %v", g, change, err)
		if err == nil {
			f.proposals = append(f.proposals, proposal{g, h.Replicas.Leads(g), next})
		} else if change.Kind == replica.Remove && change.Node == leader.ID && f.spared == nil {
			_ = h.Replicas.MoveLeader(g, 0) // it is asked again
		}
	})
	return false
}

// operate asks for each step until it is done, without the waiting that an operator's
// tools do, and gives up after a while.
func (f *faults) operate(g cluster.GroupID, steps []replica.Change, then func()) {
	if f.working == maxOperators {
		return
	}
	f.working++
	pace, deadline := pick(f.random, 10*time.Millisecond, 100*time.Millisecond, 300*time.Millisecond), f.Now()+3*time.Second
	var next func()
	next = func() {
		for f.striking && len(steps) > 0 && f.ask(g, steps[0]) {
			steps = steps[1:]
		}
		if f.striking && len(steps) > 0 && f.Now() < deadline {
			f.After(f.about(pace), next)
		} else if f.working--; f.striking {
			then()
		}
	}
	f.After(0, next)
}

// changeMembers adds or removes any node, so groups grow and shrink, and removed nodes return.
func (f *faults) changeMembers(*Node) {
	g, id := f.anyReplicated(), pick(f.random, f.nodes...).ID
	add, promote, remove := replica.Change{Kind: replica.AddLearner, Node: id}, replica.Change{Kind: replica.Promote, Node: id}, replica.Change{Kind: replica.Remove, Node: id}
	steps := pick(f.random, []replica.Change{add, promote}, []replica.Change{add, promote}, []replica.Change{add}, []replica.Change{add, remove})
	if f.Members(g).IsVoter(id) {
		steps = pick(f.random, []replica.Change{remove}, []replica.Change{remove}, []replica.Change{remove, add, promote})
	}
	f.operate(g, steps, func() {
		if f.chance(0.7) {
			f.changeMembers(nil)
		}
	})
}

func (f *faults) replaceVoter(*Node) {
	g := f.anyReplicated()
	f.replace(g, pick(f.random, f.Members(g).Voters...), f.nodes, func() {})
}

// replace does what holdfast replace does, with any of the candidates that is no voter.
func (f *faults) replace(g cluster.GroupID, old cluster.NodeID, candidates []*Node, then func()) {
	steps := []replica.Change{{Kind: replica.Remove, Node: old}}
	if candidates = slices.DeleteFunc(slices.Clone(candidates), func(n *Node) bool { return f.Members(g).IsVoter(n.ID) }); len(candidates) > 0 {
		fresh := pick(f.random, candidates...).ID
		steps = slices.Insert(steps, 0, replica.Change{Kind: replica.AddLearner, Node: fresh}, replica.Change{Kind: replica.Promote, Node: fresh})
	}
	f.operate(g, steps, then)
}

// strikeRemoved restarts or wipes some of the nodes that a group once had.
func (f *faults) strikeRemoved(*Node) {
	g, share := f.anyGroup(), pick(f.random, 0.5, 1)
	for _, n := range f.nodes {
		wasMember := slices.ContainsFunc(f.records.of(g).lists, func(list cluster.Members) bool { return list.Has(n.ID) })
		if wasMember && !f.Members(g).Has(n.ID) && f.mayStrike(n) && f.chance(share) {
			pick(f.random, f.crash, f.powerOff, f.wipe, f.loseData)(n)
		}
	}
}

// partitionByOldList leaves the voters of an earlier list with each other.
func (f *faults) partitionByOldList(*Node) {
	f.splitFor(f.about(3*time.Second), pick(f.random, f.records.of(f.anyGroup()).lists...).Voters)
}

// splitFor heals the links within each side, and for a while cuts those between the two.
func (f *faults) splitFor(span time.Duration, side []cluster.NodeID) {
	set := func(between Link) {
		f.SetLinks(func(from, to cluster.NodeID) Link {
			if f.isSpared(f.Node(from)) && f.isSpared(f.Node(to)) {
				return f.Link(from, to)
			}
			return linkIf(slices.Contains(side, from) != slices.Contains(side, to), between)
		})
	}
	set(Cut)
	f.soon(span, func() { set(Healthy) })
}
