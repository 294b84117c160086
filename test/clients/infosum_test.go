package clients

import (
	"errors"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// A tool asks the leader just before a failover, and the other nodes after it.
func TestInfoCountsAKeyOnceThroughAFailover(t *testing.T) {
	labtest.FullOnly(t)
	c, ctx := labtest.Start(t, lab.Options{Nodes: 3, Groups: 1, Direct: true}), t.Context()
	leader, _, err := c.Leader(ctx, 0)
	must(t, err)
	must(t, companionOf(t, c, leader).Write(ctx, "SET", "k", "v").Err())
	counted := func() bool {
		for began := time.Now(); time.Since(began) < patience; time.Sleep(100 * time.Millisecond) {
			for _, n := range c.Nodes() {
				asker := redis.NewClient(&redis.Options{Addr: n.Client, Password: c.Password, MaxRetries: -1, DialerRetries: 1})
				info := asker.Info(ctx, "keyspace").Val()
				if asker.Close(); strings.Contains(info, "db0:keys=1,") {
					return true
				}
			}
		}
		return false
	}
	if !counted() {
		t.Fatal("no node counts the key")
	}
	must(t, leader.Kill())
	var symptom error
	if counted() {
		symptom = errors.New("two nodes have counted the one key")
	}
	knownbug.Expect(t, "N207", symptom)
}
