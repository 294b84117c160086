package admin

import (
	"net/http"
	"testing"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/auth"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/divergence"
	"github.com/tarrow/holdfast/internal/node"
)

// spareNode holds no replica.
type spareNode struct {
	*fakeNode
	cutOff bool
}

func (n spareNode) Topology() *node.Topology {
	topology := n.fakeNode.Topology()
	topology.Members[0].Voters, topology.Down = []cluster.NodeID{2}, map[cluster.NodeID]bool{1: n.cutOff}
	return topology
}

func TestANodeWithoutReplicasIsNotReadyWhileItIsCutOff(t *testing.T) {
	for cutOff, want := range map[bool]int{false: http.StatusOK, true: http.StatusServiceUnavailable} {
		h := handlerWithUsers(spareNode{&fakeNode{}, cutOff}, auth.WithPassword(""))
		if response := ask(h, "GET", "/readyz", "", ""); response.Code != want {
			t.Errorf("cut off = %t: got %d %s", cutOff, response.Code, response.Body)
		}
	}
}

func TestANodeIsNotReadyWithoutItsReplicaOfTheCatalogOrWhileItMayLackOthers(t *testing.T) {
	topology := &node.Topology{Self: 1, Directory: cluster.Directory{Catalog: cluster.Members{Index: 1, Voters: []cluster.NodeID{1}}}}
	sound, behind := &core.GroupStatus{ID: api.CatalogID, Ready: true}, &core.GroupStatus{ID: api.CatalogID, Waiting: "catching up"}
	for want, status := range map[string]node.Status{
		"": {Catalog: sound},
		"replicas not ready: 1; the catalog: its replica is not running":                            {},
		"replicas not ready: 1; the catalog: catching up":                                           {Catalog: behind},
		"replicas not ready: 1; the catalog: its copy differs from the others; see holdfast doctor": {Catalog: &core.GroupStatus{ID: api.CatalogID, Ready: true, Dispute: &divergence.Status{}}},
		"a group is silent": {Catalog: sound, Unready: "a group is silent"},
	} {
		if got := whyUnready(&api.Status{Status: status}, topology); got != want {
			t.Errorf("got %q; want %q", got, want)
		}
	}
}

// unsureNode cannot tell which replicas belong on it until it has been looked at some number of times.
type unsureNode struct {
	spareNode
	looksNeeded uint64
}

func (n unsureNode) Status() node.Status {
	status := n.spareNode.Status()
	if n.looks.Load() < n.looksNeeded {
		status.Unready = "a group is silent"
	}
	return status
}

func TestTheFirstReadyzWaitsBrieflyForTheAnswersThatItSetsOff(t *testing.T) {
	for looksNeeded, want := range map[uint64]int{2: http.StatusOK, 1000: http.StatusServiceUnavailable} {
		h := handlerWithUsers(unsureNode{spareNode{fakeNode: &fakeNode{}}, looksNeeded}, auth.WithPassword(""))
		if response := ask(h, "GET", "/readyz", "", ""); response.Code != want {
			t.Errorf("with %d looks needed, got %d %s", looksNeeded, response.Code, response.Body)
		}
	}
}

func TestAGroupThatIsStillBeingAddedKeepsNoNodeUnready(t *testing.T) {
	topology := (&fakeNode{}).Topology()
	id := len(topology.Members)
	topology.Members = append(topology.Members, cluster.Members{Index: 1, Voters: []cluster.NodeID{topology.Self}})
	status := &api.Status{Status: node.Status{Groups: []core.GroupStatus{{ID: id, Waiting: "has no data"}}}}
	for g := range id {
		status.Groups = append(status.Groups, core.GroupStatus{ID: g, Ready: true})
	}
	if reason := whyUnready(status, topology); reason != "" {
		t.Error(reason)
	}
	if topology.Open = append(topology.Open, id); whyUnready(status, topology) == "" {
		t.Error("the node is ready without its replica of an open group")
	}
}
