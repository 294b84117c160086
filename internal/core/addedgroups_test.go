package core

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// The node passed over any lists of the group in the answers so far, so those cannot show that it is still a member.
func TestACensusBeginsAgainWhenANodeHearsOfAGroup(t *testing.T) {
	config := &cluster.Config{Groups: 1, Replicas: 2, ElectionTimeout: cluster.DefaultElectionTimeout, Nodes: cluster.Nodes{{ID: 1}, {ID: 2}}}
	c := New(Config{Cluster: config, Self: 1}, nil, time.Second, time.Unix(1, 0))
	c.node.CensusComplete = true
	added := cluster.GroupRecord{ID: 1, Revision: 1, State: cluster.GroupOpen, Founders: []cluster.Founder{{Node: 1}, {Node: 2}}}
	c.LearnRegister(cluster.Register{Cluster: 7, Revision: 1, Groups: []cluster.GroupRecord{added}})
	if c.Replicas.find(1) == nil || c.node.CensusComplete {
		t.Errorf("the node has a replica: %v; its earlier census still counts: %v", c.Replicas.find(1) != nil, c.node.CensusComplete)
	}
}
