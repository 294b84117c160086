package operations

import (
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

func TestSlotsAreMendedAfterAGroupHasForgottenAMove(t *testing.T) {
	t.Parallel()
	for group, want := range []struct {
		finding string
		keys    int64
	}{{"two groups have the slots 7000-7999", 2}, {"no group has the slots 7000-7999", 1}} {
		t.Run(fmt.Sprint("group ", group), func(t *testing.T) {
			t.Parallel()
			c := labtest.Start(t, lab.Options{Nodes: 2, Groups: 2, Replicas: 1, Direct: true})
			n, _, err := c.Leader(t.Context(), group)
			must(t, err)
			must(t, plainClient(t, c).Set(t.Context(), "{c}before", 1, 0).Err())
			rollBack, err := n.CopyDisk()
			must(t, err)
			operate(t, c, "move-slots", "7000-7999", "--to", "1")
			must(t, rollBack())
			_, err = c.Run(t.Context(), append([]string{"vouch", "--accept-loss"}, n.Flags()...)...)
			must(t, err)
			must(t, n.Start())
			awaitFindings(t, c, want.finding)
			write := func() error { return redisClient(t, c, c.Node("n1")).Set(t.Context(), "{c}after", 1, 0).Err() }
			hasOwner := group == 0
			if err := write(); (err == nil) != hasOwner {
				t.Fatalf("before the mend, a write got %v", err)
			}

			for _, refused := range [][]string{{"move-slots", "0", "--to", "1"}, {"mend-slots"}} {
				if _, err := c.Run(t.Context(), privileged(c, refused...)...); err == nil {
					t.Errorf("%s went ahead", refused[0])
				}
			}
			operate(t, c, "mend-slots", "--accept-loss")
			if !hasOwner {
				must(t, write())
			}
			operate(t, c, "move-slots", "7365", "--to", "0")
			operate(t, c, "move-slots", "0-7500", "--to", "1")
			operate(t, c, "backup", "--out", filepath.Join(t.TempDir(), "backup"))
			said, err := c.Run(t.Context(), privileged(c, "mend-slots")...)
			must(t, err)
			connection := plainClient(t, c)
			if keys, err := connection.Do(t.Context(), "DBSIZE", "ALL").Int64(); keys != want.keys || connection.Exists(t.Context(), "{c}after").Val() != 1 || !strings.Contains(said, "nothing to mend") {
				t.Errorf("the cluster has %d keys, %v, and mend-slots says %q", keys, err, said)
			}
		})
	}
}
