package operations

import (
	"fmt"
	"maps"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/admin/overview"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/heat"
	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

func TestRebalanceGivesTwoHotCitiesGroupsAndMachinesOfTheirOwn(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	c := labtest.Start(t, lab.Options{Nodes: 6, Groups: 4, Replicas: 3, Direct: true})
	fill(t, c)
	want, before := contents(t, c), status(t, c).Groups
	rival := slices.IndexFunc(before[1:], func(g overview.Group) bool { return slices.Contains(g.Voters, before[0].Leader) }) + 1
	operate(t, c, "move-leader", fmt.Sprint(rival), before[0].Leader)
	before = status(t, c).Groups
	for _, group := range []int{0, rival} {
		city := 0
		for int(c.Config().FirstSlots().GroupOf(cluster.Slot(fmt.Append(nil, city)))) != group {
			city++
		}
		keepHot(t, plainClient(t, c), fmt.Sprint(city))
	}
	// Each command measures anew, and nodes bring their averages up to date at different moments. So two plans
	// agree only once the load has been the same for as long as those averages look back.
	load := startCounters(t, c, "a", "b")
	time.Sleep(heat.Recent)
	rebalance := func(flags ...string) string {
		output, err := c.Run(t.Context(), privileged(c, append([]string{"rebalance", "--recent"}, flags...)...)...)
		return fmt.Sprint(output, err)
	}
	const steps = `(?s)give slot.*give slot.*move the lead.*move a replica.*`
	awaitOutput(t, `^add 3 to the 4 groups\n`+steps+`nothing has changed`, func() string { return rebalance("--groups", "7") })
	for flags, refusal := range map[string]string{
		"--groups 3": "has 4 groups already", "--groups 0": "1 or more", "--groups 99999": "at most", "--rate 0.001": "--rate must be",
		"--groups 5 --isolate a --isolate b --isolate c --isolate d --isolate e": "too few groups",
	} {
		if said := rebalance(strings.Fields("--apply " + flags)...); !strings.Contains(said, refusal) || len(status(t, c).Groups) != 4 {
			t.Fatalf("%s gave %s", flags, said)
		}
	}

	applied := rebalance("--groups", "7", "--apply")
	if t.Log(applied); !regexp.MustCompile(steps + `\ndone`).MatchString(applied) {
		t.Fatal("--apply did not finish, or had other steps than those that were shown")
	}
	if said := rebalance("--groups", "7"); !strings.Contains(said, "nothing needs to move") {
		t.Errorf("under the same load, the next plan is:\n%s", said)
	}
	load.stop()
	awaitSlots(t, c, "group 0: 1 slot:")
	awaitSlots(t, c, fmt.Sprintf("group %d: 1 slot:", rival))
	after, elections := status(t, c).Groups, 0
	for id, g := range before {
		if after[id].Leader != g.Leader {
			elections++
		}
	}
	if voters := slices.Compact(slices.Sorted(slices.Values(slices.Concat(after[0].Voters, after[rival].Voters)))); len(voters) != 6 || elections != 1 {
		t.Errorf("the hot groups are on %v and %v, and %d leaders have changed", after[0].Voters, after[rival].Voters, elections)
	}
	if !maps.Equal(contents(t, c), want) {
		t.Error("the keys have changed")
	}
}
