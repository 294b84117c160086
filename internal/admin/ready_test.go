package admin

import (
	"net/http"
	"testing"

	"github.com/tarrow/holdfast/internal/auth"
	"github.com/tarrow/holdfast/internal/cluster"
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
