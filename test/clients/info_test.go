package clients

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
)

// What monitoring tools ask for: the keys of each node, and whether the cluster is well.
func TestInfoCountsTheKeysAndShowsAnOutage(t *testing.T) {
	const keys = 20
	t.Parallel()
	c, ctx := start(t), t.Context()
	companion := companionOf(t, c, c.Nodes()[0])
	for key := range keys {
		must(t, companion.Write(ctx, "SET", fmt.Sprint(key), "v").Err())
	}
	var nodes []*redis.Client
	for _, n := range c.Nodes() {
		nodes = append(nodes, redis.NewClient(&redis.Options{Addr: n.Client, Password: c.Password}))
		defer nodes[len(nodes)-1].Close()
	}
	await := func(what string, holds func() bool) {
		t.Helper()
		for began := time.Now(); !holds(); time.Sleep(50 * time.Millisecond) {
			if time.Since(began) > patience {
				t.Fatalf("timed out waiting until %s", what)
			}
		}
	}
	await("the nodes' counts add up to the keys", func() bool {
		sum := 0
		for _, n := range nodes {
			var count int
			_, line, _ := strings.Cut(n.Info(ctx, "keyspace").Val(), "# Keyspace\r\n")
			fmt.Sscanf(line, "db0:keys=%d,", &count) // a node that leads no group has no line
			sum += count
		}
		return sum == keys
	})
	says := func(lines ...string) func() bool {
		return func() bool { return strings.HasPrefix(nodes[0].ClusterInfo(ctx).Val(), strings.Join(lines, "\r\n")) }
	}
	await("the cluster is well", says("cluster_state:ok", "cluster_slots_assigned:16384", "cluster_slots_ok:16384"))
	for _, n := range c.Nodes()[2:] {
		must(t, n.Kill())
	}
	await("the cluster has failed", says("cluster_state:fail", "cluster_slots_assigned:16384", "cluster_slots_ok:0"))
}
