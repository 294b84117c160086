package operations

import (
	"errors"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tarrow/holdfast/internal/admin/api"
	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
	"github.com/tarrow/holdfast/internal/node"
)

// Group 0 goes back to the middle of a move of {b} to group 1, which still has its copy. That move was aborted, and the slot
// went to group 2, whose volume is at first not mounted.
func TestAGroupThatWentBackGivesAwayNoSlotThatAnotherHas(t *testing.T) {
	labtest.FullOnly(t)
	t.Parallel()
	c := labtest.Start(t, lab.Options{Nodes: 3, Groups: 3, Replicas: 1, Direct: true})
	groups := status(t, c).Groups
	source, target, owner := c.Node(groups[0].Voters[0]), c.Node(groups[1].Voters[0]), c.Node(groups[2].Voters[0])
	for i := range 7 { // so that the first move takes seven seconds
		must(t, redisClient(t, c, source).Set(t.Context(), fmt.Sprint("{b}", i), strings.Repeat("v", 100_000), 0).Err())
	}
	must(t, redisClient(t, c, source).Set(t.Context(), "{b}", "old", 0).Err())
	killAfter(t, c, "MB/s", "move-slots", "--key", "{b}", "--to", "1", "--rate", "0.1")
	must(t, target.Kill())
	rollBack, err := source.CopyDisk()
	must(t, err)
	operate(t, c, "move-slots", "--key", "{b}", "--abort")
	operate(t, c, "move-slots", "--key", "{b}", "--to", "2")
	must(t, redisClient(t, c, owner).Set(t.Context(), "{b}", "new", 0).Err())

	volume := owner.DataDir + ".unmounted"
	must(t, errors.Join(rollBack(), owner.Kill(), os.Rename(owner.DataDir, volume)))
	_, err = c.Run(t.Context(), append([]string{"vouch", "--accept-loss"}, source.Flags()...)...)
	must(t, errors.Join(err, source.Start(), target.Start(), owner.Start()))
	awaitFindings(t, c, "no leader of group 2 has answered")
	plain := redis.NewClient(&redis.Options{Addr: target.Client, Password: c.Password, MaxRetries: -1})
	defer plain.Close()
	for began := time.Now(); time.Since(began) < 3*aloneFor; time.Sleep(100 * time.Millisecond) {
		if value, err := plain.Get(t.Context(), "{b}").Result(); err == nil {
			t.Fatalf("while the slot's owner is away, the key is %q", value)
		}
	}

	must(t, errors.Join(owner.Wipe(), os.Rename(volume, owner.DataDir)))
	_, err = c.Run(t.Context(), append([]string{"vouch", "--accept-loss"}, owner.Flags()...)...) // the catalog has proved its empty run
	must(t, errors.Join(err, owner.Start()))
	client := api.NewClient(c.Password, nil)
	via, err := c.Config().Named(source.Name)
	must(t, err)
	var epoch uint64
	eventually(t, func() error {
		report, err := client.Ownership(t.Context(), via, 0)
		if err != nil {
			return err
		} else if epoch = report.Ownership.Epoch; report.Ownership.Move != nil {
			return errors.New("the move is still open")
		} else if report.Ownership.Failure == "" {
			t.Fatal("the move was finished")
		}
		return nil
	})
	eventually(t, func() error {
		_, err := client.OrderMove(t.Context(), via, node.MoveOrder{Epoch: epoch, To: 1, Slots: "3300"})
		if err == nil {
			t.Fatal("the slot's earlier owner has begun to move it")
		} else if strings.Contains(err.Error(), "a later claim") {
			return nil
		}
		return err
	})
	operate(t, c, "mend-slots", "--accept-loss")
	awaitOutput(t, "^new$", func() string { return plain.Get(t.Context(), "{b}").Val() })
}
