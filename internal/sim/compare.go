package sim

import (
	"cmp"
	"slices"

	"github.com/tarrow/holdfast/internal/apply"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
)

// sample is a replica's data at one moment. One is taken whenever that data is about
// to be lost or replaced, so no incarnation of any replica escapes comparison.
type sample struct {
	node *Node
	data
}

func (m *machine) sample() {
	if r := m.cluster.records.of(m.group); m.data.applied.Index > cluster.FoundingIndex && !m.data.lost && !m.data.diverged {
		r.samples = append(r.samples, sample{m.Node, m.saved().clone()})
	}
}

func (p *process) sampleReplicas() {
	for _, m := range p.machines {
		m.sample()
	}
}

// CompareReplicas checks the data of every replica, now and at each sample, byte for
// byte against a replica that has applied the log from birth, an entry at a time, with
// no restart and no snapshot.
func (c *Cluster) CompareReplicas() {
	for _, n := range c.nodes {
		if n.Running() {
			n.process.sampleReplicas()
		}
	}
	for g := range c.groups {
		if c.err == nil {
			c.compareSamples(g)
		}
	}
}

func (c *Cluster) compareSamples(g cluster.GroupID) {
	r, reference, next := c.records.of(g), c.firstStore(g), 0
	executor, err := apply.NewExecutor(0, reference, c.Config.IDRetention)
	slices.SortStableFunc(r.samples, func(a, b sample) int { return cmp.Compare(a.applied.Index, b.applied.Index) })
	for _, s := range r.samples {
		for ; err == nil && next < int(s.applied.Index-cluster.FoundingIndex); next++ {
			_, err = executor.Step(&apply.Work{Entries: r.applied[next : next+1]})
		}
		if err == nil {
			err = executor.Save()
		}
		if err != nil {
			c.Failf("group %d: the log cannot be applied from birth: %v", g, err)
		} else if key, differs := firstDifference(s.store, reference); differs {
			c.Failf("group %d: as of entry %d, the data of %s is not what the log makes, at %q", g, s.applied.Index, s.node.Name, key)
		} else if want := r.listAt(s.applied.Index); s.members.Index != want.Index || !slices.Equal(s.members.Voters, want.Voters) || !slices.Equal(s.members.Learners, want.Learners) {
			c.Failf("group %d: as of entry %d, %s has the members %+v, and the log %+v", g, s.applied.Index, s.node.Name, s.members, want)
		}
	}
	r.samples = nil
}

// listAt returns the members as of an entry.
func (r *record) listAt(index uint64) (members cluster.Members) {
	for _, list := range r.lists {
		if list.Index <= index {
			members = list
		}
	}
	return members
}

// firstDifference returns a key that only one store has, or whose values differ.
func firstDifference(a, b *kv.MemoryStore) (key string, differs bool) {
	for _, stores := range [][2]*kv.MemoryStore{{a, b}, {b, a}} {
		_ = stores[0].Scan(nil, nil, func(k, value []byte) bool { // a store in memory has no errors
			if other, found, _ := stores[1].Get(k); !found || string(other) != string(value) {
				key, differs = string(k), true
			}
			return !differs
		})
	}
	return key, differs
}
