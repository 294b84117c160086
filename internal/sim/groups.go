package sim

import (
	"slices"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/level"
)

// Found implements core.World. The data is durable before the vote state, as in package storage.
func (p *process) Found(g cluster.GroupID, founders cluster.Members) {
	c, m := p.cluster, p.machine(g)
	r := c.records.of(g)
	if r.members.Index == 0 {
		*r = newRecord(founders)
	}
	if !slices.Equal(r.lists[0].Voters, founders.Voters) || slices.Contains(c.foundedBy[g], p.ID) {
		c.Failf("%s founds group %d on %v, and %v have founded it on %v", p.Name, g, founders.Voters, c.foundedBy[g], r.lists[0].Voters)
	}
	c.foundedBy[g] = append(c.foundedBy[g], p.ID)
	if c.onFounding != nil {
		c.onFounding(p.Node)
	}
	first := foundingImage(p.ID, []cluster.Members{founders}, false).groups[0]
	first.data.store = c.firstStore(g)
	m.queue(func() {
		p.tracef("g%d is founded", g)
		m.data, m.executor, p.image.groups.of(g).data = first.data.clone(), nil, first.data
	})
	m.queue(func() {
		*p.image.groups.of(g) = first
		p.moveSeal()
		p.post(func() { p.core.Replicas.Founded(g, founders) })
	})
}

// Described returns the cluster's config with the newest records of its groups that any node has had.
func (c *Cluster) Described() *cluster.Config {
	config := *c.Config
	config.GroupRecords = c.register.Groups
	return &config
}

// firstStore returns the data that a group is born with, which may be long after its cluster.
func (c *Cluster) firstStore(g cluster.GroupID) *kv.MemoryStore {
	if int(g) < c.Config.Groups || g == cluster.CatalogID {
		return firstStore(g, c.options.Level)
	}
	store := kv.NewStoreAt(level.Newest) // as it is once add-groups has raised it
	kv.FoundWithoutSlots(store, g)
	return store
}
