package sim

import (
	"errors"
	"reflect"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
)

// revisionOf names one revision of one cluster's register.
type revisionOf struct {
	cluster  cluster.ID
	revision uint64
}

// isJoiner reports whether the node is one of Options.Joiners.
func (n *Node) isJoiner() bool {
	return int(n.ID) > len(n.cluster.Config.Nodes)-n.cluster.options.Joiners
}

// file returns the cluster file, which lacks the joiners.
func (c *Cluster) file() *cluster.Config {
	if c.options.Joiners == 0 {
		return c.Config
	}
	file := *c.Config
	file.Nodes = file.Nodes[:len(file.Nodes)-c.options.Joiners]
	return &file
}

// nodesSoFar leaves out the joiners that have yet to join.
func (c *Cluster) nodesSoFar() int {
	count := len(c.file().Nodes)
	for _, register := range c.registers {
		count = max(count, len(register.Records))
	}
	return count
}

// JoinAt returns the proposal by which a node joins on a host. The simulated network ignores addresses.
func JoinAt(name, zone, host string) cluster.Proposal {
	return cluster.Proposal{Kind: cluster.Join, Node: cluster.Node{Name: name, Zone: zone, Peer: host + ":1", Client: host + ":2", HTTP: host + ":3"}}
}

// join is what serve does on a joiner whose disk is empty: it asks any node, again and again, and then starts.
// Machines are numbered by their IDs, so each waits until the seed knows of the one before it.
func (n *Node) join() {
	c := n.cluster
	var done bool
	var granted cluster.Register
	pick(c.random, c.nodes...).Do(func(seed *core.Core) {
		if len(seed.Description().Config().Nodes) >= int(n.ID)-1 {
			done, _ = seed.ProposeChange(JoinAt(n.Name, c.Config.Nodes[n.ID-1].Zone, n.Name)) // another seed may do better
			granted = seed.Description().Register
		}
	})
	if n.joining = !done; n.joining {
		c.After(c.about(20*time.Millisecond), n.join)
	} else if record, _ := granted.Named(n.Name); record.ID != n.ID {
		c.Failf("%s was given the ID %d", n.Name, record.ID)
	} else if !n.Running() {
		n.image.register = granted
		n.Start()
	}
}

// mustJoin reports whether a node cannot start yet, and if so has it join.
func (n *Node) mustJoin() bool {
	must := n.isJoiner() && n.image.register.Cluster == 0
	if must && !n.joining {
		n.joining = true
		n.cluster.After(0, n.join)
	}
	return must
}

// Proposal asks a node to have the catalog decide something, until it has. After ten seconds it gives up.
func (n *Node) ProposeChange(p cluster.Proposal) (err error) {
	c, done := n.cluster, false
	for deadline := c.now + 10*time.Second; c.now < deadline && c.err == nil; c.Run(10 * time.Millisecond) {
		if n.Do(func(h *core.Core) { done, err = h.ProposeChange(p) }); done || err != nil {
			return err
		}
	}
	return errors.New("the catalog has not decided")
}

// Register returns what the node's disk says of the cluster's ID and nodes.
func (n *Node) Register() cluster.Register { return n.image.register }

// keepRegister puts a new register, and the moved slots, on the disk, and checks that every node has the same one at each revision.
func (p *process) keepRegister() {
	c, described := p.cluster, p.core.Description()
	register := described.Register
	p.image.movedSlots = described.MovedSlots
	key := revisionOf{register.Cluster, register.Revision}
	if key == (revisionOf{p.image.register.Cluster, p.image.register.Revision}) {
		return
	}
	p.tracef("has revision %d of the register of cluster %s", key.revision, key.cluster)
	if first, seen := c.registers[key]; seen && !reflect.DeepEqual(first.Since(0), register.Since(0)) {
		c.Failf("%s has the register %+v, and another node had %+v", p.Name, register, first)
	}
	p.image.register, c.registers[key] = register, register
	if register.Revision > c.register.Revision {
		c.register = register
	}
}
