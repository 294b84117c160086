package stress

import (
	"context"
	"math/rand/v2"
	"sync"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/admin/compare"
	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// A digest that differed between right replicas would stop one of them. So here every group is
// compared again and again, under the same commands and faults as in the test of replies.
func TestComparisonsUnderFaultsRaiseNoFalseAlarm(t *testing.T) {
	labtest.FullOnly(t)
	c := labtest.Start(t, lab.Options{
		Nodes: nodes, Groups: groups, Faulty: true, IDRetention: 20 * time.Second, Seed: *seed, Flags: []string{"--cache-size", "16"},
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
}

func compareUntilDone(ctx context.Context, t *testing.T, c *lab.Cluster, group int) {
	client, verdicts := api.NewClient(c.Password, nil), map[compare.Verdict]int{}
	for lab.Sleep(ctx, 300*time.Millisecond) {
		report, err := compare.Group(ctx, client, client.Survey(ctx, c.Config()), group, 20)
		if ctx.Err() != nil {
			break
		}
		if err != nil || report.Verdict == compare.Differ || report.Disputed {
			t.Errorf("the comparison ended with %v, after:\n%v", err, report)
			return
		}
		verdicts[report.Verdict]++
	}
	if t.Logf("group %d: %v", group, verdicts); verdicts[compare.Agree] == 0 {
		t.Errorf("the members of group %d were never all compared", group)
	}
}
