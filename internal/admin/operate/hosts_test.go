package operate

import (
	"fmt"
	"testing"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/core"
)

// sharingHosts has four founders in each zone, two to a host, and an added node on the first host.
func sharingHosts(t *testing.T) *fakeCluster {
	f := newFakeCluster(t, 12, 24, "a")
	for i := range f.config.Nodes {
		f.config.Nodes[i].Host = fmt.Sprint("h", i/3%2)
	}
	for id, members := range f.config.FirstPlacement() {
		g := &f.groups[id]
		for i, voter := range members.Voters {
			g.Voters[i] = f.config.Name(voter)
		}
		g.Leader = g.Voters[0]
	}
	return f
}

func TestDrainAndAddKeepAGroupsVotersOnDifferentHosts(t *testing.T) {
	goals := map[string]Goal{"n12": Add("n12")}
	for i := range 12 {
		goals[fmt.Sprint("n", i)] = Drain(fmt.Sprint("n", i))
	}
	for name, goal := range goals {
		f := sharingHosts(t)
		reach(t, f, goal)
		if held, _ := f.settled(); (held[name] > 0) != (name == "n12") {
			t.Errorf("%s: the nodes hold %v", name, held)
		}
		for _, g := range f.groups {
			machines := map[string]bool{}
			for _, voter := range g.Voters {
				n, _ := f.config.Named(voter)
				machines[n.Machine()] = true
			}
			if len(machines) < len(g.Voters) {
				t.Errorf("%s: the voters %v of group %d share a host", name, g.Voters, g.ID)
			}
		}
	}
}

// Of the serving nodes that could take the place of n0, n3 comes first, and shares its host with the voter n9.
func TestTheCatalogsHeirSharesNoHostWithItsOtherVoters(t *testing.T) {
	f := sharingHosts(t)
	s := f.Survey(t.Context(), f.config)
	s.Groups = []api.Group{{GroupStatus: core.GroupStatus{Voters: []string{"n3", "n6"}}}}
	catalog := api.Group{GroupStatus: core.GroupStatus{Voters: []string{"n0", "n9", "n1", "n4", "n2"}}}
	if heir := catalogHeir(s, catalog, "n0", ""); heir != "n6" {
		t.Errorf("the heir is %q", heir)
	}
}
