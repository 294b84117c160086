package groups

import (
	"fmt"
	"maps"
	"slices"
	"testing"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/node"
)

// surveyOf describes 12 groups on 15 nodes, some of which share hosts, and a spare.
func surveyOf(down ...string) *api.Survey {
	config, statuses := &cluster.Config{Groups: 12, Replicas: 5}, map[string]*api.Status{}
	for i := range 16 {
		n := cluster.Node{ID: cluster.NodeID(i + 1), Name: fmt.Sprint("n", i+1), Zone: fmt.Sprint("z", i%3), Host: fmt.Sprint("h", i/6), Added: i == 15, Spare: i == 15}
		config.Nodes, statuses[n.Name] = append(config.Nodes, n), &api.Status{Status: node.Status{Node: n.Name, FoundingToken: uint64(100 + n.ID)}}
	}
	for g, members := range config.FirstPlacement() {
		report := core.GroupStatus{ID: g, Role: "leader", Leader: config.Name(members.Voters[0])}
		for _, id := range members.Voters {
			report.Voters = append(report.Voters, config.Name(id))
		}
		statuses[report.Leader].Groups = append(statuses[report.Leader].Groups, report)
	}
	maps.DeleteFunc(statuses, func(name string, _ *api.Status) bool { return slices.Contains(down, name) })
	return api.NewSurvey(config, statuses, nil)
}

func TestAddedGroupsAreSpreadEvenlyOverZonesAndHosts(t *testing.T) {
	s := surveyOf()
	records, err := plan(s, Wanted{}, 12)
	if err != nil {
		t.Fatal(err)
	}
	held, led := s.Load()
	for i, record := range records {
		zones, machines := map[string]int{}, map[string]bool{}
		for _, founder := range record.Founders {
			n, _ := s.Cluster.Node(founder.Node)
			held[n.Name], zones[n.Zone], machines[n.Machine()] = held[n.Name]+1, zones[n.Zone]+1, true
			if zones[n.Zone] > 2 || n.Spare || founder.Token != s.Statuses[n.Name].FoundingToken {
				t.Errorf("group %d has the founders %v", record.ID, record.Founders)
			}
		}
		if led[s.Cluster.Name(record.Founders[0].Node)]++; len(machines) != 5 || int(record.ID) != 12+i {
			t.Errorf("group %d is on the machines %v", record.ID, machines)
		}
	}
	if loads := slices.Sorted(maps.Values(held)); loads[14]-loads[0] > 2 || slices.Max(slices.Collect(maps.Values(led))) > 2 {
		t.Errorf("the nodes hold %v and lead %v", held, led)
	}
}

func TestAddedGroupsAvoidBusyNodesAndNeverGiveAZoneAMajority(t *testing.T) {
	records, err := plan(surveyOf("n2"), Wanted{Load: map[string]float64{"n1": 900, "n3": 1}}, 6)
	if err != nil || slices.ContainsFunc(records, func(g cluster.GroupRecord) bool { return g.Members().Has(1) || g.Members().Has(2) }) {
		t.Errorf("with n1 busy and n2 down, got %v, %v", records, err)
	}
	if records, err := plan(surveyOf("n1", "n4", "n7", "n10", "n13"), Wanted{}, 1); err == nil {
		t.Errorf("with a zone down, got %v", records)
	}
	if records, err := plan(surveyOf(), Wanted{On: []string{"n1", "n4", "n7", "n2", "n3"}}, 1); err == nil {
		t.Errorf("with three of five in one zone, got %v", records)
	}
}

func TestARemovedGroupsSlotsGoToTheSmallestButNotToAHotCitys(t *testing.T) {
	owners, first := map[int]*kv.Ownership{}, 0
	for g, count := range []int{3000, 1, 1000, 0, 12383} {
		owners[g] = &kv.Ownership{Group: cluster.GroupID(g), Claims: []cluster.SlotRange{{First: first, Last: first + count - 1, Group: cluster.GroupID(g)}}}
		first += count
	}
	shares, err := share(owners, 0, []int{0, 1, 2, 3, 4})
	if err != nil || len(shares) != 2 || len(shares[2]) != 1000 || !slices.Equal(slices.Concat(shares[2], shares[3]), slotsOf(owners[0])) {
		t.Errorf("%d groups inherit, and group 2 gets %d slots; error: %v", len(shares), len(shares[2]), err)
	}
	if shares, err = share(owners, 0, []int{1}); len(shares[1]) != 3000 {
		t.Errorf("the group that was named gets %d slots; error: %v", len(shares[1]), err)
	}
}

func TestAddedGroupsGetTheLevelOfTheOthers(t *testing.T) {
	for _, c := range []struct{ first, rest, catalog, want level.Level }{{4, 4, 5, 4}, {5, 4, 5, 5}, {5, 5, 4, 4}, {0, 5, 5, 5}, {0, 0, 5, 5}} {
		s := surveyOf()
		for i := range s.Groups {
			s.Groups[i].Level = c.rest
		}
		s.Groups[0].Level, s.Groups[11].Level = c.first, level.Fourth
		s.Catalog = &api.Group{GroupStatus: core.GroupStatus{Level: c.catalog}}
		if got := levelOf(s, []int{11}); got != c.want {
			t.Errorf("with the levels %+v, a new group gets %d", c, got)
		}
	}
}
