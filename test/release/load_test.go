//go:build release

package release

import (
	"context"
	"fmt"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/google/uuid"
	"github.com/redis/go-redis/v9"
)

// load is a stock cluster client that raises counters under ONCE. Each reply must be one more than the
// last, so a write that is lost or doubled shows at once.
type load struct {
	t      *testing.T
	client *redis.ClusterClient

	mu      sync.Mutex
	counts  [32]int64
	longest time.Duration
}

func startLoad(t *testing.T, passwordFile string, seeds ...string) *load {
	l := &load{t: t, client: redis.NewClusterClient(&redis.ClusterOptions{
		Addrs: seeds, Password: strings.TrimSpace(string(read(t, passwordFile))),
		ReadTimeout: 3500 * time.Millisecond, ContextTimeoutEnabled: true, ClusterStateReloadInterval: 5 * time.Second,
	})}
	var workers sync.WaitGroup
	for i := range l.counts {
		workers.Go(func() {
			for l.raise(t.Context(), i) {
				time.Sleep(20 * time.Millisecond)
			}
		})
	}
	t.Cleanup(func() {
		workers.Wait()
		l.client.Close()
	})
	return l
}

func (l *load) raise(ctx context.Context, i int) bool {
	id, began := uuid.Must(uuid.NewV7()).String(), time.Now()
	for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
		count, err := l.client.Do(ctx, "ONCE", id, "INCR", fmt.Sprint("counter:", i)).Int64()
		if err != nil {
			continue
		}
		l.mu.Lock()
		defer l.mu.Unlock()
		if count != l.counts[i]+1 {
			l.t.Errorf("counter %d went from %d to %d", i, l.counts[i], count)
		}
		l.counts[i], l.longest = count, max(l.longest, time.Since(began))
		return true
	}
	return false
}

// served waits until every counter has risen again. No write since the last call may have taken longer than the limit.
func (l *load) served(through string, limit time.Duration) {
	l.t.Helper()
	l.mu.Lock()
	before := l.counts
	l.mu.Unlock()
	eventually(l.t, "after "+through, func() error {
		l.mu.Lock()
		defer l.mu.Unlock()
		var writes int64
		for i, count := range l.counts {
			if writes += count; count == before[i] {
				return fmt.Errorf("counter %d is still at %d", i, count)
			}
		}
		l.t.Logf("%s: the longest write took %s; %d writes so far", through, l.longest.Round(time.Millisecond), writes)
		if l.longest > limit {
			l.t.Errorf("%s: a write took over %s", through, limit)
		}
		l.longest = 0
		return nil
	})
}

const (
	// noOutage allows for a client's timeouts on a node that has gone, and outage for a start of the whole cluster.
	noOutage = 15 * time.Second
	outage   = 90 * time.Second
)
