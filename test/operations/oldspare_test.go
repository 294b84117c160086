package operations

import (
	"fmt"
	"testing"

	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// A node with no replica misses the upgrade and a move, and comes back with the program that it had.
// The other nodes must answer rightly.
func TestAnOlderNodeWithNoReplicaGivesNoWrongAnswerAfterFinalize(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	const keys int64 = 50
	c, newest := buildOlderRelease(t, releaseOfThirdLevel).found(t, lab.Options{Nodes: 6, Groups: 1}), program(labtest.Binary(t))
	must(t, c.WaitReady(t.Context()))
	spare, writer := c.Node("n5"), connect(t, c, c.Node("n0").Zone)
	must(t, spare.Stop())
	for i := range keys {
		must(t, writer.Write(t.Context(), "SET", fmt.Sprint("key", i), 1).Err())
	}
	newest.restart(t, c, allNodes...)
	must(t, c.WaitReady(t.Context()))
	newest.succeeds(t, privileged(c, "finalize", "--without", spare.Name)...)
	newest.succeeds(t, privileged(c, "add-groups", "1")...)
	newest.succeeds(t, privileged(c, "move-slots", "0-4000", "--to", "1")...)
	must(t, spare.Start())

	miscount := func(n *lab.Node, command ...any) error {
		client := redisClient(t, c, n)
		var size any
		eventually(t, func() (err error) {
			size, err = client.Do(t.Context(), command...).Result()
			return err
		})
		if size != keys {
			return fmt.Errorf("%s answered DBSIZE with %#v, and there are %d keys", n.Name, size, keys)
		}
		return nil
	}
	must(t, miscount(c.Node("n0"), "DBSIZE", "ALL"))
	knownbug.Expect(t, "N205", miscount(spare, "DBSIZE"))
}
