package core

import (
	"slices"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/link"
	"github.com/tarrow/holdfast/internal/wire"
)

// A session lasts as long as its process, so a node of a large cluster must not talk to every other in turn. It gossips
// with its contacts, and passes news on through them. Those are the nodes 1, 2, 4, 8 and so on places away
// in either direction, which makes about 20 of 1,000, and reaches any node in five hops.

// fewNodes is the most nodes of a cluster in which each has all the others as contacts.
const fewNodes = 32

// contacts may include this node itself.
func (d *Directory) contacts() (ids []cluster.NodeID) {
	var ring []cluster.NodeID
	for _, n := range d.known.Nodes {
		if !n.Retired || n.ID == d.config.Self || len(d.known.Nodes) <= fewNodes && !n.Forgotten {
			ring = append(ring, n.ID)
		}
	}
	if len(ring) <= fewNodes {
		return ring
	}
	self, _ := slices.BinarySearch(ring, d.config.Self)
	for step := 1; step < len(ring); step *= 2 {
		ids = append(ids, ring[(self+step)%len(ring)], ring[(self+len(ring)-step)%len(ring)])
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// announce tells every node of a group's new members. Older programs pass nothing on, and a cluster with a catalog has none.
func (d *Directory) announce(g cluster.GroupID) {
	if len(d.known.Nodes) > fewNodes && d.known.HasCatalog() {
		d.passOn(g)
		return
	}
	for _, n := range d.known.Nodes {
		if n.ID != d.config.Self {
			d.sendPlacement(n.ID, g)
		}
	}
}

func (d *Directory) passOn(g cluster.GroupID) {
	for _, id := range d.contacts() {
		if id != d.config.Self {
			d.send(id, link.Data, d.appendList(wire.Append(nil, kindNews, uint64(g)), g, d.known.MembersOf(g)))
		}
	}
}

func (d *Directory) receiveNews(r *wire.Reader) {
	g, members := d.readGroup(r), r.Members()
	if r.Close() == nil && d.admits(g, members) && d.record(g, members) {
		d.replicas.learn(g, members)
		d.passOn(g)
	}
}

// Sessions is how many other nodes this one has had to do with since it started.
func (c *Core) Sessions() int { return c.mesh.PeerCount() }
