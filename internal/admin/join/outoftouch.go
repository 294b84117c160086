package join

import (
	"context"
	"slices"
	"sync"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/node"
)

// offerRegister calls on the silent members of the node's groups. One that was down when this node joined refuses
// its handshakes, and the nodes that it does know of may all be gone.
func (a Applicant) offerRegister(ctx context.Context, register cluster.Register, self cluster.Node, topology *node.Topology) {
	if register.Revision == 0 {
		return
	}
	request := api.JoinRequest{Cluster: register.Cluster, Offer: &api.Offer{Seed: self.HTTP, Revision: register.Revision}}
	callSome(api.Seeds(silentPeers(topology), self.Name), func(peer cluster.Node) {
		_, _ = a.Client.Join(ctx, peer, a.Key(), request) // most such peers are simply down
	})
}

func silentPeers(topology *node.Topology) cluster.Nodes {
	silent := map[cluster.NodeID]bool{}
	for _, members := range topology.AllGroups() {
		if members.Has(topology.Self) {
			for _, id := range members.All() {
				silent[id] = topology.Down[id] || topology.Down[topology.Self]
			}
		}
	}
	return slices.DeleteFunc(slices.Clone(topology.Nodes), func(n cluster.Node) bool { return !silent[n.ID] })
}

// seekTestimony is for an emptied node. Once the cluster's register has changed, its nodes may have other IDs than the file gives them.
func (a Applicant) seekTestimony(ctx context.Context, n *node.Node, known cluster.Description) {
	if known.Register.Cluster != 0 || !n.IsEmptied() {
		return
	}
	callSome(api.Seeds(known.Config().Nodes, a.Wanted.Name), func(peer cluster.Node) {
		if testimony, err := a.Client.Testimony(ctx, peer, a.Key()); err == nil && testimony.Description.Register.Revision > 0 {
			n.HearTestimony(testimony)
		}
	})
}

// callSome calls the first few of some HTTP addresses, side by side.
func callSome(addresses []string, call func(peer cluster.Node)) {
	var calls sync.WaitGroup
	for _, address := range addresses[:min(len(addresses), mostFollowed)] {
		calls.Go(func() { call(cluster.Node{Name: address, HTTP: address}) })
	}
	calls.Wait()
}

// renewCopy fetches the cluster file for a node that has none of its own, once a peer has been found to know of more nodes. The
// catalog records an appended node only when that first runs, and a census that does not ask it counts for nothing.
func (a Applicant) renewCopy(ctx context.Context, n *node.Node) {
	known := n.Description()
	if !known.FileIsCopy || !n.Topology().LacksNodes {
		return
	}
	// Only one is asked at a time, since the first of several to answer might always be one with the same copy.
	seeds := api.Seeds(known.Config().Nodes, a.Wanted.Name)
	if described, _, err := a.ask(ctx, known, seeds[:min(len(seeds), 1)]); err == nil {
		n.LearnRegister(described.Register)
		n.LearnFile(described.File)
	}
}
