package operations

import (
	"fmt"
	"os"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// withForgottenMove returns two groups of one node each, both stopped. The source has gone back to before it gave the slot of {c} to the target.
func withForgottenMove(t *testing.T) (c *lab.Cluster, source, target *lab.Node) {
	c = labtest.Start(t, lab.Options{Nodes: 2, Groups: 2, Replicas: 1, Direct: true})
	source, _, err := c.Leader(t.Context(), 0)
	must(t, err)
	target, _, err = c.Leader(t.Context(), 1)
	must(t, err)
	must(t, plainClient(t, c).Set(t.Context(), "{c}", "old", 0).Err())
	rollBack, err := source.CopyDisk()
	must(t, err)
	operate(t, c, "move-slots", "7000-7999", "--to", "1")
	must(t, plainClient(t, c).Set(t.Context(), "{c}", "new", 0).Err())
	must(t, target.Stop())
	must(t, rollBack())
	_, err = c.Run(t.Context(), append([]string{"vouch", "--accept-loss"}, source.Flags()...)...)
	must(t, err)
	return c, source, target
}

// The target has lost its disk for good. The key {b} never moved.
func TestASourceThatHasForgottenAMoveServesItsOtherSlotsBesideAnEmptyTarget(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	c, source, target := withForgottenMove(t)
	must(t, target.Wipe())
	must(t, target.Start())
	must(t, source.Start())
	write := func() error { return redisClient(t, c, source).Set(t.Context(), "{b}", "never moved", 0).Err() }
	awaitOutput(t, "again with --yes", func() string { return fmt.Sprint(c.Run(t.Context(), privileged(c, "vouch", "--accept-loss")...)) })
	time.Sleep(aloneFor)
	symptom := write()
	if value, err := redisClient(t, c, source).Get(t.Context(), "{c}").Result(); err == nil {
		t.Fatalf("the slot's earlier owner answered %q", value)
	}
	operate(t, c, "vouch", "--accept-loss", "--yes")
	eventually(t, write)
	knownbug.Expect(t, "M400", symptom)
}

// The target runs without its volume, so it answers the census, and knows nothing of the move.
func TestASourceThatHasForgottenAMoveWaitsWhileNoNodeCanRemindIt(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	c, source, target := withForgottenMove(t)
	volume := target.DataDir + ".unmounted"
	must(t, os.Rename(target.DataDir, volume))
	must(t, target.Start())

	client := redis.NewClient(&redis.Options{Addr: source.Client, Password: c.Password, MaxRetries: -1})
	defer client.Close()
	expectRefusal := func() {
		t.Helper()
		eventually(t, func() error { return client.Ping(t.Context()).Err() })
		if value, err := client.Get(t.Context(), "{c}").Result(); err == nil {
			t.Fatalf("the slot's earlier owner answered %q", value)
		}
	}
	for range 2 { // the wait must outlast a restart
		must(t, source.Kill())
		must(t, source.Start())
		awaitOutput(t, "no leader of group 1 has answered", func() string {
			output, err := c.Run(t.Context(), "doctor", "--cluster", c.ClusterFile)
			return fmt.Sprint(output, err)
		})
		expectRefusal()
		expectRefusal() // which outlasts the brief wait of any restart
	}

	must(t, target.Wipe())
	must(t, os.Rename(volume, target.DataDir))
	must(t, target.Start())
	eventually(t, func() error { return redisClient(t, c, source).Set(t.Context(), "{b}", "never moved", 0).Err() })
	if value, err := redisClient(t, c, source).Get(t.Context(), "{c}").Result(); value != "new" {
		t.Errorf("the key that moved is %q, with error %v", value, err)
	}

	must(t, target.Stop())
	must(t, source.Stop())
	must(t, source.Start())
	eventually(t, func() error { return redisClient(t, c, source).Get(t.Context(), "{b}").Err() })
	expectRefusal() // the table has outlasted the restart
}

// Each must answer the other, and the command, while it serves no key.
func TestTwoGroupsThatWentBackServeOnceALostOneIsRestored(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	c, backup := labtest.Start(t, lab.Options{Nodes: 9, Groups: 3, Replicas: 1, Direct: true}), t.TempDir()
	groups := status(t, c).Groups
	must(t, plainClient(t, c).Set(t.Context(), "{b}", "old", 0).Err())
	operate(t, c, "backup", "--out", backup)
	lost := c.Node(groups[2].Voters[0])
	must(t, lost.Wipe())
	must(t, lost.Start())
	for _, g := range groups[:2] {
		n := c.Node(g.Voters[0])
		rollBack, err := n.CopyDisk()
		must(t, err)
		must(t, redisClient(t, c, n).Set(t.Context(), []string{"{b}", "{c}"}[g.ID], "lost", 0).Err())
		must(t, rollBack())
		_, err = c.Run(t.Context(), append([]string{"vouch", "--accept-loss"}, n.Flags()...)...)
		must(t, err)
		must(t, n.Start())
	}
	awaitOutput(t, "<nil>$", func() string {
		output, err := c.Run(t.Context(), privileged(c, "restore-groups", "2", "--from", backup, "--accept-loss")...)
		return fmt.Sprint(output, err)
	})
	awaitOutput(t, "^old$", func() string { return plainClient(t, c).Get(t.Context(), "{b}").Val() })
	eventually(t, func() error { return plainClient(t, c).Set(t.Context(), "{c}", "new", 0).Err() })
}

func TestAGroupThatWentBackServesBesideALostOneOnTheOperatorsWord(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	c := labtest.Start(t, lab.Options{Nodes: 2, Groups: 2, Replicas: 1, Direct: true})
	groups := status(t, c).Groups
	old, lost := c.Node(groups[0].Voters[0]), c.Node(groups[1].Voters[0])
	must(t, redisClient(t, c, old).Set(t.Context(), "{b}", "kept", 0).Err())
	rollBack, err := old.CopyDisk()
	must(t, err)
	must(t, redisClient(t, c, old).Set(t.Context(), "{b}", "lost", 0).Err())
	must(t, lost.Wipe())
	must(t, rollBack())
	_, err = c.Run(t.Context(), append([]string{"vouch", "--accept-loss"}, old.Flags()...)...)
	must(t, err)
	must(t, lost.Start())
	must(t, old.Start())
	awaitOutput(t, "again with --yes", func() string { return fmt.Sprint(c.Run(t.Context(), privileged(c, "vouch", "--accept-loss")...)) })
	operate(t, c, "vouch", "--accept-loss", "--yes")
	awaitOutput(t, "^kept$", func() string { return redisClient(t, c, old).Get(t.Context(), "{b}").Val() })
}
