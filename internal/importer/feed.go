package importer

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"
)

// A feed collects the names of the keys that change in the source, which announces them as it does to
// client-side caches. It does not announce changes to consumer groups.
type feed struct {
	slots         []redis.ClusterSlot
	clients       []*redis.Client
	subscriptions []*redis.PubSub
	broken        atomic.Bool
	drained       atomic.Int64 // how many servers have answered the ping of drain

	mu      sync.Mutex
	changed map[string]bool
}

func (s *source) subscribe(ctx context.Context, view survey) (*feed, error) {
	f := &feed{slots: view.slots, changed: map[string]bool{}}
	for address := range view.primaries {
		options := s.endpoint.options(address)
		options.OnConnect = func(ctx context.Context, conn *redis.Conn) error {
			id, err := conn.ClientID(ctx).Result()
			if err != nil {
				return err
			}
			return conn.Do(ctx, "CLIENT", "TRACKING", "ON", "REDIRECT", id, "BCAST").Err()
		}
		client := redis.NewClient(options)
		subscription := client.Subscribe(ctx, "__redis__:invalidate")
		f.clients, f.subscriptions = append(f.clients, client), append(f.subscriptions, subscription)
		if _, err := subscription.ReceiveTimeout(ctx, options.ReadTimeout); err != nil {
			f.close()
			return nil, s.setback(fmt.Errorf("cannot follow its changes: %w", err))
		}
		go f.listen(context.WithoutCancel(ctx), subscription)
	}
	return f, nil
}

// listen ends when announcements may have been missed. The library gives an error for a flush too, which names no key.
func (f *feed) listen(ctx context.Context, subscription *redis.PubSub) {
	defer f.broken.Store(true)
	for pinged := false; ; {
		received, err := subscription.ReceiveTimeout(ctx, 5*time.Second)
		if err != nil && (pinged || !errors.Is(err, os.ErrDeadlineExceeded) || subscription.Ping(ctx) != nil) {
			return
		}
		pinged = err != nil
		if pong, ok := received.(*redis.Pong); ok && pong.Payload == drainMark {
			f.drained.Add(1)
		}
		if message, ok := received.(*redis.Message); ok {
			f.mu.Lock()
			for _, key := range message.PayloadSlice {
				f.changed[key] = true
			}
			f.mu.Unlock()
		}
	}
}

const drainMark = "drain"

// drain waits for all that has been announced so far, and reports whether none was missed. It may be called once.
func (f *feed) drain(ctx context.Context) bool {
	for _, subscription := range f.subscriptions {
		if subscription.Ping(ctx, drainMark) != nil {
			return false
		}
	}
	for f.drained.Load() < int64(len(f.subscriptions)) {
		if f.broken.Load() || sleep(ctx, time.Millisecond) != nil {
			return false
		}
	}
	return true
}

// take gives the keys that have changed since it was last called.
func (f *feed) take() []string {
	f.mu.Lock()
	changed := f.changed
	f.changed = map[string]bool{}
	f.mu.Unlock()
	return slices.Collect(maps.Keys(changed))
}

func (f *feed) close() {
	for i, client := range f.clients {
		_, _ = f.subscriptions[i].Close(), client.Close() // they have only read
	}
}
