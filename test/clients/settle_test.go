package clients

import (
	"errors"
	"fmt"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tarrow/holdfast/client"
	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
	"github.com/tarrow/holdfast/internal/requestid"
)

// The script's key is not its first argument, and is of another slot than that.
func TestTheCompanionSettlesAWriteInDoubt(t *testing.T) {
	c := labtest.Start(t, lab.Options{Nodes: 5, Groups: 1, Direct: true})
	companion := companionOf(t, c, c.Node("n0"))
	stock := redis.NewClient(&redis.Options{Addr: c.Node("n1").Client, Password: c.Password, ReadTimeout: patience, MaxRetries: 100})
	defer stock.Close()
	inDoubt := func() *redis.Cmd {
		cmd := redis.NewCmd(t.Context(), "ONCE", requestid.New(), "EVAL", "return redis.call('INCR', KEYS[1])", 1, "count")
		cmd.SetErr(fmt.Errorf("%w: no reply", client.ErrUnknown))
		return cmd
	}

	arrived, delayed := inDoubt(), inDoubt()
	must(t, companion.Write(t.Context(), "SET", "count", 0).Err())
	must(t, stock.Do(t.Context(), arrived.Args()...).Err())
	if count, err := companion.Settle(t.Context(), arrived).Int(); count != 1 {
		t.Errorf("a write that had run was settled as %d, %v", count, err)
	}
	if err := companion.Settle(t.Context(), delayed).Err(); !errors.Is(err, client.ErrNotApplied) {
		t.Errorf("a write that had not run was settled as %v", err)
	}
	if err := stock.Do(t.Context(), delayed.Args()...).Err(); err == nil {
		t.Error("the write ran after it was settled")
	}

	failed := redis.NewCmd(t.Context(), "ONCE", requestid.New(), "EVAL", "return redis.error_reply('SOLDOUT no seat')", 1, "count")
	failed.SetErr(client.ErrUnknown)
	if first := stock.Do(t.Context(), failed.Args()...).Err(); companion.Settle(t.Context(), failed).Err() != first {
		t.Errorf("a write that had got %q was not settled as that", first)
	}
}
