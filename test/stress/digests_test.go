package stress

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// A digest that differed between right replicas would stop one of them. So here every group is
// compared again and again, under the same commands and faults as in the test of replies.
func TestComparisonsUnderFaultsRaiseNoFalseAlarm(t *testing.T) {
	labtest.FullOnly(t)
	c := labtest.Start(t, lab.Options{
		Nodes: nodes, Groups: groups, Faulty: true, IDRetention: 20 * time.Second, Seed: *seed,
		Flags: []string{"--cache-size", "16", "--scrub-rate", "1024"}, // so that a digest ends before the next begins
	})
	var counts tally
	var workers []*worker
	for number := range 8 {
		workers = append(workers, newWorker(t, c, number, &counts))
	}
	faults := &injector{t, c, rand.New(rand.NewPCG(*seed, 0))}
	faults.settle()

	ctx, stop := context.WithCancel(t.Context())
	var comparing sync.WaitGroup
	defer comparing.Wait()
	defer stop()
	for group := range groups {
		comparing.Go(func() { compareUntilDone(ctx, t, c, group) })
	}
	underLoad(t, workers, func() { faults.injectEach(allFaults) })
	faults.settle()
	stop()
	comparing.Wait()
	output, err := c.Run(t.Context(), "compare", "--cluster", c.ClusterFile, "--password-file", c.PasswordFile)
	must(t, err)
	t.Log(output)
}

// compareUntilDone does not wait for a comparison to end, since some node is nearly always away.
// It collects whichever digests the nodes show.
func compareUntilDone(ctx context.Context, t *testing.T, c *lab.Cluster, group int) {
	client := api.NewClient(c.Password, nil)
	sums := map[uint64]map[string]uint64{} // by index, and then by node
	for lab.Sleep(ctx, 300*time.Millisecond) {
		g := client.Survey(ctx, c.Config()).Groups[group]
		for name, status := range g.Replicas {
			if status.Dispute != nil {
				t.Errorf("group %d: %s reports the dispute %+v", group, name, status.Dispute)
				return
			}
			if d := status.Digest; d != nil && sums[d.Index] == nil {
				sums[d.Index] = map[string]uint64{name: d.Sum}
			} else if d != nil {
				sums[d.Index][name] = d.Sum
			}
		}
		if leader := c.Node(g.Leader); g.Led {
			// A fault may make it fail.
			_, _ = client.AskAboutCopy(ctx, leader.Node, api.CopyRequest{Group: group, Action: api.ProposeComparison})
		}
	}
	compared := 0
	for index, byNode := range sums {
		if len(slices.Compact(slices.Sorted(maps.Values(byNode)))) > 1 {
			t.Errorf("group %d: the digests at entry %d are %v", group, index, byNode)
		}
		if len(byNode) > 1 {
			compared++
		}
	}
	if t.Logf("group %d was compared at %d entries", group, compared); compared < 10 {
		t.Errorf("group %d was hardly compared during the faults", group)
	}
}
