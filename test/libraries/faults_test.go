package libraries

import (
	"context"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/go-redsync/redsync/v4"
	"github.com/go-redsync/redsync/v4/redis/goredis/v9"
	"github.com/redis/go-redis/v9"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// tenure is a time in which a client had reason to believe that it held the lock.
type tenure struct{ from, until time.Time }

// contend takes the lock through one node, again and again. It extends it each time, and now and then
// leaves it to expire.
func contend(ctx context.Context, c *lab.Cluster, n *lab.Node, report func(tenure)) {
	client := redis.NewClient(&redis.Options{Addr: n.Client, Password: c.Password})
	defer client.Close()
	locks := redsync.New(goredis.NewPool(client))
	for turn := 1; ctx.Err() == nil; turn++ {
		lock := locks.NewMutex("lock", redsync.WithExpiry(time.Second), redsync.WithTimeoutFactor(0.5), redsync.WithRetryDelay(5*time.Millisecond))
		if lock.LockContext(ctx) != nil {
			continue
		}
		from := time.Now()
		_, _ = lock.Extend() // Until says what came of it
		held := tenure{from, lock.Until()}
		if turn%20 != 0 {
			held.until = slices.MinFunc([]time.Time{held.until, time.Now()}, time.Time.Compare)
			_, _ = lock.Unlock() // if it fails, the lock expires
		}
		if held.until.After(from) {
			report(held)
		}
	}
}

func TestALockNeverHasTwoHoldersWhileLeadersFail(t *testing.T) {
	labtest.FullOnly(t)
	c := labtest.Start(t, lab.Options{Nodes: 5, Groups: 1, Direct: true})
	ctx, stop := context.WithTimeout(t.Context(), patience)
	defer stop()
	reports := make(chan tenure, 1<<16)
	var clients sync.WaitGroup
	for _, n := range c.Nodes() {
		clients.Go(func() { contend(ctx, c, n, func(held tenure) { reports <- held }) })
	}
	var tenures []tenure
	awaitSome := func() {
		for since, count := time.Now(), 0; count < 20; {
			select {
			case held := <-reports:
				if tenures = append(tenures, held); held.from.After(since) {
					count++
				}
			case <-ctx.Done():
				t.Fatalf("nobody has got the lock since %v", since)
			}
		}
	}
	for _, fault := range []struct{ do, undo func(*lab.Node) error }{
		{(*lab.Node).Kill, (*lab.Node).Start}, {(*lab.Node).Pause, (*lab.Node).Resume}, {(*lab.Node).Kill, (*lab.Node).Start},
	} {
		awaitSome()
		must(t, c.WaitReady(ctx))
		leader, _, err := c.Leader(ctx, 0)
		must(t, err)
		must(t, fault.do(leader))
		awaitSome()
		must(t, fault.undo(leader))
	}
	awaitSome()
	stop()
	clients.Wait()
	close(reports)
	for held := range reports {
		tenures = append(tenures, held)
	}
	slices.SortFunc(tenures, func(a, b tenure) int { return a.from.Compare(b.from) })
	for i := 1; i < len(tenures); i++ {
		if overlap := tenures[i-1].until.Sub(tenures[i].from); overlap > 0 {
			t.Errorf("two clients held the lock for %v, from %v", overlap, tenures[i].from)
		}
	}
}
