package sim

import (
	"bytes"
	"slices"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/apply"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/dispute"
	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/replica"
)

// record is the truth about one group, which no node can see.
type record struct {
	leaders map[uint64]*Node // by term
	term    uint64           // the latest that has had a leader

	applied  []*raftpb.Entry // by any replica, from the first after founding
	samples  []sample
	diverged bool // Node.Diverge has been at work
	settled  bool // and so has Node.Keep
	// verdicts holds those that were put in force, and acceptors the nodes that have stored each proposal.
	verdicts  map[uint64]dispute.Verdict // by number
	acceptors map[string]map[cluster.NodeID]bool
	// lists holds every list of members that was applied anywhere, oldest first.
	// Members is the latest, and previous the one before.
	lists             []cluster.Members
	members, previous cluster.Members
	// holders lists the nodes that have ever synced each entry not yet applied. One that knows that
	// it has no data would drop the entry with its log, so it is listed only once it has data again.
	holders    map[replica.Position][]cluster.NodeID
	lastSynced uint64
	// switchedAt holds, for each process that has applied the latest list, how far any
	// log had been synced by then. A crash may take a node back to the list before.
	switchedAt map[*process]uint64
	ledBy      map[uint64]*process // by term

	digests      []Digest
	rightDigests map[uint64]uint64  // by index
	cuts         map[entry.Cut]data // as the first replica to reach each mark held it
}

func newRecord(members cluster.Members) record {
	return record{
		leaders: map[uint64]*Node{}, lists: []cluster.Members{members}, members: members, previous: members,
		holders: map[replica.Position][]cluster.NodeID{}, switchedAt: map[*process]uint64{}, ledBy: map[uint64]*process{},
		rightDigests: map[uint64]uint64{}, cuts: map[entry.Cut]data{},
	}
}

func positionOf(e *raftpb.Entry) replica.Position {
	return replica.Position{Term: e.GetTerm(), Index: e.GetIndex()}
}

func (r *record) lastApplied() uint64 { return cluster.FoundingIndex + uint64(len(r.applied)) }

func (r *record) synced(id cluster.NodeID, entries []*raftpb.Entry) {
	for _, e := range entries {
		if at := positionOf(e); at.Index > r.lastApplied() && !slices.Contains(r.holders[at], id) {
			r.holders[at], r.lastSynced = append(r.holders[at], id), max(r.lastSynced, at.Index)
		}
	}
}

// checkEntries runs as a replica declares entries committed.
func (p *process) checkEntries(g cluster.GroupID, work *apply.Work) {
	r := p.cluster.records.of(g)
	for _, e := range work.Entries {
		at := positionOf(e)
		if at.Index > r.lastApplied() {
			p.checkDurable(g, at, work.Members)
			r.applied = append(r.applied, e)
			p.reach(committed)
		} else if first := r.applied[at.Index-cluster.FoundingIndex-1]; positionOf(first) != at || !sameData(first, e) {
			p.cluster.Failf("group %d diverged: %s applies entry %v where another replica applied %v", g, p.Name, at, positionOf(first))
		}
	}
	if work.Members.Index > r.members.Index {
		r.lists, r.members, r.previous = append(r.lists, work.Members), work.Members, r.members
		clear(r.switchedAt)
		p.reach(changedMembers)
	}
	if work.Members.Index == r.members.Index && r.switchedAt[p] == 0 {
		r.switchedAt[p] = r.lastSynced
	}
}

// sameData allows for the texts of messages, which an entry that has been on a disk lacks.
func sameData(a, b *raftpb.Entry) bool {
	if bytes.Equal(a.Data, b.Data) {
		return true
	}
	stored := asStored([]*raftpb.Entry{a, b})
	return bytes.Equal(stored[0].Data, b.Data) || bytes.Equal(stored[1].Data, a.Data)
}

// underPrevious reports whether some leader could have committed an entry before
// it applied the latest list of members.
func (r *record) underPrevious(at replica.Position) bool {
	for term, leader := range r.ledBy {
		if switched := r.switchedAt[leader]; term >= at.Term && (switched == 0 || at.Index <= switched) {
			return true
		}
	}
	return false
}

// checkDurable allows for Raft's leeway around a change of members: a new leader
// may not yet know that the last has committed, and the entries after the next
// may commit along with it.
func (p *process) checkDurable(g cluster.GroupID, at replica.Position, after cluster.Members) {
	r := p.cluster.records.of(g)
	majority := func(m cluster.Members) bool {
		outsider := func(id cluster.NodeID) bool { return !m.IsVoter(id) }
		return len(slices.DeleteFunc(slices.Clone(r.holders[at]), outsider)) >= m.Quorum()
	}
	next := after.Index > r.members.Index && majority(after)
	if !majority(r.members) && !next && !(majority(r.previous) && r.underPrevious(at)) {
		p.cluster.Failf("group %d: %s applies entry %v, which only nodes %v have synced and will keep", g, p.Name, at, r.holders[at])
	}
	delete(r.holders, at)
}

func (m *machine) checkOrder(work *apply.Work) {
	for i, e := range work.Entries {
		if want := m.data.applied.Index + uint64(i) + 1; e.GetIndex() != want {
			m.cluster.Failf("group %d: %s applies entry %d in place of %d", m.group, m.Name, e.GetIndex(), want)
		}
	}
}

func (p *process) checkElection(g cluster.GroupID, term uint64) {
	c := p.cluster
	r := c.records.of(g)
	if first := r.leaders[term]; first != nil {
		c.Failf("group %d: %s is elected in term %d, which %s has already led", g, p.Name, term, first.Name)
	}
	r.leaders[term], r.ledBy[term], r.term = p.Node, p, max(r.term, term)
	if r.switchedAt[p] == 0 && p.machine(g).data.members.Index == r.members.Index {
		r.switchedAt[p] = r.members.Index // it started with the latest list on its disk
	}
	for _, n := range c.nodes {
		if n.Leads(g) != 0 && n != p.Node {
			n.process.wakeAt = c.now // to have its lease checked at this instant
		}
	}
}

// checkLeases runs at both ends of every turn. A cluster that uses quorum reads
// may hold false leases, since it never relies on them.
func (p *process) checkLeases() {
	c := p.cluster
	if !c.options.LeaseReads {
		return
	}
	for g := range c.groups {
		latest := c.records.of(g).term
		if term := p.core.Replicas.Leads(g); term != 0 && term < latest {
			if status, _ := p.Status(g); status.Leased {
				c.Failf("group %d: %s holds a lease in term %d after the election of term %d", g, p.Name, term, latest)
			}
		}
	}
}
