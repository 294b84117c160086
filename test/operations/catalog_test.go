package operations

import (
	"fmt"
	"slices"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// catalogVoters waits for the catalog to have a leader and no learner.
func catalogVoters(t *testing.T, c *lab.Cluster) (voters []string) {
	t.Helper()
	eventually(t, func() error {
		catalog := api.NewClient("", nil).Survey(t.Context(), c.Config()).Catalog
		if catalog == nil || catalog.Leader == "" || len(catalog.Learners) > 0 {
			return fmt.Errorf("the catalog is %+v", catalog)
		}
		voters = slices.Sorted(slices.Values(catalog.Voters))
		return nil
	})
	return voters
}

func TestReplaceMovesTheCatalogWhileTwoOfFiveAreDead(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	c := labtest.Start(t, lab.Options{Groups: 2})
	must(t, c.Node("n3").Kill())
	must(t, c.Node("n4").Kill())
	for _, dead := range []string{"n3", "n4"} {
		operate(t, c, "replace", dead, addNode(t, c, c.Node(dead).Zone).Name)
	}
	if voters := catalogVoters(t, c); !slices.Equal(voters, []string{"n0", "n1", "n2", "n5", "n6"}) {
		t.Errorf("the catalog is on %v", voters)
	}
	plain := redis.NewClient(&redis.Options{Addr: c.Node("n0").Client, Password: c.Password})
	defer plain.Close()
	if keys, err := plain.Do(t.Context(), "DBSIZE", "ALL").Int(); keys != 0 || err != nil || len(status(t, c).Groups) != 2 {
		t.Errorf("the catalog shows among the data: DBSIZE is %d, %v, and the groups are %+v", keys, err, status(t, c).Groups)
	}
}

// All seven nodes are in the catalog, so none can take the place of one that is drained.
func TestTheCatalogShrinksWithItsClusterAndGrowsAgain(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	c := labtest.Start(t, lab.Options{Nodes: 7, Groups: 3})
	operate(t, c, "drain", "n0")
	if voters := catalogVoters(t, c); len(voters) != 6 || voters[0] == "n0" {
		t.Errorf("after the drain, the catalog is on %v", voters)
	}
	awaitSilentDoctor(t, c)
	operate(t, c, "replace", "n1", addNode(t, c, "b").Name)
	operate(t, c, "add", "n0")
	if voters := catalogVoters(t, c); len(voters) != 7 || slices.Contains(voters, "n1") {
		t.Errorf("in the end, the catalog is on %v", voters)
	}
}

func TestFinalizeFoundsACatalogThatAnswersForDeadMachines(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	c, newest := buildLastRelease(t).inheritThirdLevel(t, lab.Options{Nodes: 15, Groups: 1}), program(labtest.Binary(t))
	load := startCounters(t, c, lab.Zones...)
	newest.roll(t, c)
	must(t, c.WaitReady(t.Context()))
	must(t, c.Node("n5").Kill()) // init would have put the catalog there
	for range 2 {
		newest.succeeds(t, privileged(c, "finalize", "--without", "n5")...)
	}
	idle := slices.DeleteFunc(slices.Clone(c.Nodes()[6:]), func(n *lab.Node) bool { return slices.Contains(catalogVoters(t, c), n.Name) })
	leaving := c.Nodes()[slices.IndexFunc(c.Nodes(), func(n *lab.Node) bool { return n.Zone == idle[0].Zone })]
	newest.succeeds(t, privileged(c, "replace", leaving.Name, idle[0].Name)...)
	load.stop()
	needed := slices.Concat(catalogVoters(t, c), status(t, c).Groups[0].Voters)
	if len(needed) != 7+5 || slices.Contains(needed, "n5") {
		t.Fatalf("the voters of the catalog and then the group are %v", needed)
	}
	for _, n := range c.Nodes() {
		must(t, n.PowerCut())
	}
	for _, n := range c.Nodes() {
		if slices.Contains(needed, n.Name) {
			must(t, n.Start())
		}
	}
	for _, name := range needed {
		must(t, c.Node(name).WaitReady(t.Context()))
	}
	catalogVoters(t, c)
	must(t, c.Crashes())
}

func TestThreeOfTheCatalogsVotersAreGoneForGood(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	c := labtest.Start(t, lab.Options{Nodes: 15, Groups: 3})
	voters := catalogVoters(t, c)
	var dead []string
	for _, g := range status(t, c).Groups {
		dead = append(dead, g.Voters[slices.IndexFunc(g.Voters, func(name string) bool { return slices.Contains(voters, name) })])
		must(t, c.Node(dead[len(dead)-1]).Kill())
	}
	for _, name := range dead {
		operate(t, c, "drain", "--force", name)
	}
	for _, name := range dead {
		operate(t, c, "add", addNode(t, c, c.Node(name).Zone).Name)
	}
	if voters = catalogVoters(t, c); len(voters) != 7 || slices.ContainsFunc(dead, func(name string) bool { return slices.Contains(voters, name) }) {
		t.Errorf("%v are dead, and the catalog is on %v", dead, voters)
	}
}
