package clients

import (
	"errors"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
	"github.com/tarrow/holdfast/internal/resp"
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

// Counting once a second would be half a second late on average, so the median shows it, and bears a few stalls.
func TestInfoCountsAGroupAsSoonAsItHasALeader(t *testing.T) {
	labtest.FullOnly(t)
	const rounds = 9
	c, ctx := labtest.Start(t, lab.Options{Nodes: 3, Groups: 1, Direct: true}), t.Context()
	var delays []time.Duration
	for round := range rounds {
		old, _, err := c.Leader(ctx, 0)
		must(t, err)
		time.Sleep(time.Second * time.Duration(round) / rounds)
		must(t, old.Kill())
		others := slices.DeleteFunc(slices.Clone(c.Nodes()), func(n *lab.Node) bool { return n == old })
		askers := []rawClient{dialRaw(t, c, others[0]), dialRaw(t, c, others[1])}
		must(t, companionOf(t, c, others[0]).Write(ctx, "SET", "k", "v").Err())
		served := time.Now()
		for !slices.ContainsFunc(askers, countsOneKey) {
			time.Sleep(5 * time.Millisecond)
		}
		if round > 0 { // the first has made the key
			delays = append(delays, time.Since(served))
		}
		must(t, old.Start())
		must(t, c.WaitCaughtUp(ctx))
	}
	if slices.Sort(delays); delays[len(delays)/2] > 150*time.Millisecond {
		t.Errorf("after a new leader's first write, its node counted the key after %v", delays)
	}
}

func countsOneKey(asker rawClient) bool {
	asker.send("INFO keyspace")
	reply, err := resp.ReadReply(asker.replies)
	must(asker.t, err)
	return strings.Contains(reply.Text, "db0:keys=1,")
}
