package operations

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
	"github.com/tarrow/holdfast/internal/lab/proxy"
	"github.com/tarrow/holdfast/internal/node"
)

// The source has released the slot of {c}, and waits for a target that never returns. Its copy is later than the backup's.
func TestALivingGroupThatWaitsForOneThatIsGivenUpLosesNothing(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	c, backup := labtest.Start(t, lab.Options{Nodes: 3, Groups: 2, Replicas: 1}), t.TempDir()
	groups := status(t, c).Groups
	source, target := c.Node(groups[0].Voters[0]), c.Node(groups[1].Voters[0])
	plain := redisClient(t, c, source)
	must(t, plain.Set(t.Context(), "{c}", "before the backup", 0).Err())
	must(t, plain.Set(t.Context(), "{a}", "the target's own", 0).Err())
	operate(t, c, "backup", "--out", backup)
	must(t, plain.Set(t.Context(), "{c}", "after the backup", 0).Err())
	killAtRelease(t, c, source, target)

	awaitOutput(t, "(?s)the restore is done, but group 0 had released the slots 7000-7999.*mend-slots --accept-loss", func() string {
		return fmt.Sprint(c.Run(t.Context(), privileged(c, "restore-groups", "1", "--from", backup, "--gone", target.Name, "--accept-loss")...))
	})
	if value, err := plain.Get(t.Context(), "{c}").Result(); err == nil {
		t.Fatalf("before the mend, the released key is %q", value)
	}
	operate(t, c, "mend-slots", "--accept-loss")
	for key, want := range map[string]string{"{c}": "after the backup", "{a}": "the target's own"} {
		awaitOutput(t, "^"+want+"$", func() string { return plain.Get(t.Context(), key).Val() })
	}
	if slots := bySeed(t, c, source, "slots"); strings.Contains(slots, "move of") {
		t.Errorf("a move is still open:\n%s", slots)
	}
	operate(t, c, "move-slots", "7000-7999", "--to", "2")
	awaitOutput(t, "^2$", func() string { return fmt.Sprint(plain.Do(t.Context(), "DBSIZE", "ALL").Val()) })
}

// killAtRelease moves slots from group 0 to group 1, and kills the target before the source can hear of their adoption.
func killAtRelease(t *testing.T, c *lab.Cluster, source, target *lab.Node) {
	for _, fault := range []lab.Fault{linkFault("all", target.Name, proxy.Condition{Delay: 250 * time.Millisecond}), linkFault(target.Name, "all", proxy.Condition{Delay: 250 * time.Millisecond})} {
		_, err := c.Inject(t.Context(), fault)
		must(t, err)
	}
	client := api.NewClient(c.Password, nil)
	via, err := c.Config().Named(source.Name)
	must(t, err)
	isReleased := func() bool {
		report, err := client.Ownership(t.Context(), via, 0)
		return err == nil && report.Ownership.Move != nil && report.Ownership.Move.Stage == kv.Released
	}
	eventually(t, func() error {
		_, err := client.OrderMove(t.Context(), via, node.MoveOrder{To: 1, Slots: "7000-7999"})
		return err
	})
	for began := time.Now(); !isReleased(); time.Sleep(5 * time.Millisecond) {
		if time.Since(began) > time.Minute {
			t.Fatal("the release was not seen")
		}
	}
	must(t, target.Kill())
}
