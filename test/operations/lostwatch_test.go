package operations

import (
	"errors"
	"testing"

	"github.com/redis/go-redis/v9"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// The watcher's node is outside the group of {c}, and keeps its connection. The key is set as often after the loss as before it.
func TestAWatchSeesAWriteAfterAnAcceptedLoss(t *testing.T) {
	t.Parallel()
	c, ctx := labtest.Start(t, lab.Options{Nodes: 2, Groups: 2, Replicas: 1, Direct: true}), t.Context()
	voter, _, err := c.Leader(ctx, 0)
	must(t, err)
	outsider, _, err := c.Leader(ctx, 1)
	must(t, err)
	client := redisClient(t, c, outsider)
	rollBack, err := voter.CopyDisk()
	must(t, err)
	setOnce := func(value string) {
		eventually(t, func() error { return client.SetNX(ctx, "{c}", value, 0).Err() })
	}
	setOnce("lost")
	err = client.Watch(ctx, func(watcher *redis.Tx) error {
		must(t, rollBack())
		_, err := c.Run(ctx, append([]string{"vouch", "--accept-loss"}, voter.Flags()...)...)
		must(t, errors.Join(err, voter.Start()))
		setOnce("acknowledged")
		_, err = watcher.TxPipelined(ctx, func(p redis.Pipeliner) error { return p.Set(ctx, "{c}", "late", 0).Err() })
		return err
	}, "{c}")
	if found := client.Get(ctx, "{c}").Val(); err != redis.TxFailedErr || found != "acknowledged" {
		t.Errorf("EXEC gives the error %v, and the key holds %q", err, found)
	}
}
