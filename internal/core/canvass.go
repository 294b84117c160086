package core

import (
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// canvassedAtOnce bounds the handshakes that one tick begins. Those with a zone of 200 nodes would hold up the loop for tens of milliseconds.
const canvassedAtOnce = 16

// canvass lists the nodes that have yet to be told some news.
type canvass []cluster.NodeID

// next removes and returns the nodes to tell in this tick.
func (c *canvass) next() (ids []cluster.NodeID) {
	count := min(len(*c), canvassedAtOnce)
	ids, *c = (*c)[:count], (*c)[count:]
	return ids
}

// crowdPause spaces the questions that one node puts to so many others, or they to it. It holds that node to half the pace of a canvass.
// It grows to that with the node's age, so a cluster whose machines keep up still forms at once.
func (s *shared) crowdPause(nodes int) time.Duration {
	return min(s.node.Age()/2, s.node.Timing.Heartbeat*time.Duration(2*nodes/canvassedAtOnce))
}

// restOfZone lists the other nodes of a node's zone, from the next after it.
func (s *shared) restOfZone(id cluster.NodeID) (ids []cluster.NodeID) {
	nodes := s.known.Nodes
	for i, home := 0, s.zone(id); i < len(nodes); i++ {
		if n := &nodes[(int(id)+i)%len(nodes)]; n.Zone == home && n.ID != id && !n.Retired {
			ids = append(ids, n.ID)
		}
	}
	return ids
}
