package operations

import (
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tarrow/holdfast/client"
	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// No attempt ever times out here, so only a hedge can end a request that went to the silent node.
func TestTheClientHedgesRoundASilentFollower(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, lab.Options{Direct: true})
	follower := c.Node("n1")
	holdfast, err := client.New(client.Options{Addrs: []string{follower.Client}, Password: c.Password, Timeout: patience, AttemptTimeout: time.Hour})
	must(t, err)
	defer holdfast.Close()

	var workers sync.WaitGroup
	longest := make([]time.Duration, 16)
	for worker := range longest {
		workers.Go(func() {
			for want := 1; want <= 200; want++ {
				if worker == 0 && want == 100 && follower.Pause() != nil {
					t.Error("could not pause the follower")
				}
				began := time.Now()
				if got, err := holdfast.Write(t.Context(), "INCR", counterKey(worker)).Int(); got != want {
					t.Errorf("INCR gave %d, %v; want %d", got, err, want)
					return
				}
				longest[worker] = max(longest[worker], time.Since(began))
			}
		})
	}
	workers.Wait()
	t.Logf("the longest write took %v", slices.Max(longest))
}

func TestDoctorNamesAStarvedLeaderAndBalanceMovesItsLead(t *testing.T) {
	t.Parallel()
	c := labtest.Start(t, lab.Options{Direct: true, Nodes: 3, Replicas: 3})
	leader, _, err := c.Leader(t.Context(), 0)
	must(t, err)
	go func() {
		for lab.Sleep(t.Context(), 100*time.Millisecond) && leader.Pause() == nil {
			time.Sleep(100 * time.Millisecond)
			leader.Resume()
		}
	}()
	eventually(t, func() error {
		if findings, _ := look(t, c, "doctor"); !strings.Contains(findings, leader.Name+" is on a starved host") {
			return fmt.Errorf("doctor says %q", findings)
		}
		return nil
	})
	operate(t, c, "balance")
	if now, _, _ := c.Leader(t.Context(), 0); now == leader {
		t.Error("the starved node still leads")
	}
}
