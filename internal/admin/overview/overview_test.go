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

func TestASpareThatHoldsOnlyTheCatalogIsShownAsOne(t *testing.T) {
	config := &cluster.Config{Nodes: []cluster.Node{{Name: "n5", Spare: true}}}
	s := api.NewSurvey(config, map[string]*api.Status{"n5": {}}, nil)
	s.Catalog = &api.Group{}
	s.Catalog.ID, s.Catalog.Voters = api.CatalogID, []string{"n5"}
	if n := New(s).Nodes[0]; n.State != Spare {
		t.Errorf("the node is %+v", n)
	}
}
