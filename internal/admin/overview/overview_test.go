package overview

import (
	"testing"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/cluster"
)

func TestOnlyTheClusterFileMakesASilentNodeRetired(t *testing.T) {
	s := &api.Survey{Cluster: &cluster.Config{Nodes: []cluster.Node{{Name: "spare"}, {Name: "gone", Retired: true}}}}
	if nodes := New(s).Nodes; nodes[0].State != Unreachable || nodes[1].State != Retired {
		t.Errorf("the nodes are %+v", nodes)
	}
}
