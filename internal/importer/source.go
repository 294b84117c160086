package importer

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"
)

// A source is a live Redis or Valkey, single or cluster.
type source struct {
	server
	endpoint Endpoint
}

func openSource(ctx context.Context, e Endpoint) (*source, error) {
	s := &source{server{e.connect(), "source"}, e}
	info, err := s.Info(ctx).Result()
	clustered := strings.Contains(info, "cluster_enabled:1")
	if regexp.MustCompile(`redis_version:[1-6]\.`).MatchString(info) {
		err = errors.New("it is older than Redis 7.0; import its RDB file, or from a newer replica of it")
	} else if err == nil && !clustered && len(e.Addresses) > 1 {
		err = errors.New("it is no cluster, so it can have only one address")
	}
	if err != nil {
		return nil, errors.Join(s.blame(err), s.Close())
	}
	if clustered {
		_ = s.Close() // it has only read
		o := e.options("")
		s.UniversalClient = redis.NewClusterClient(&redis.ClusterOptions{
			Addrs: e.Addresses, Username: e.User, Password: e.Password, TLSConfig: e.TLS,
			Protocol: o.Protocol, PoolSize: o.PoolSize, ReadTimeout: o.ReadTimeout, DisableIdentity: true,
		})
	}
	return s, nil
}

// primaries gives the address of each server that has keys, with a digest of its slots.
func (s *source) primaries(ctx context.Context) (map[string]uint64, error) {
	cluster, ok := s.UniversalClient.(*redis.ClusterClient)
	if !ok {
		return map[string]uint64{s.endpoint.Addresses[0]: 0}, nil
	}
	cluster.ReloadState(ctx)
	//lint:ignore SA1019 The library routes by this same command, so the addresses agree.
	ranges, err := cluster.ClusterSlots(ctx).Result()
	found, covered := map[string]uint64{}, 0
	for _, r := range ranges {
		if len(r.Nodes) > 0 {
			found[r.Nodes[0].Addr] += hashOf(0, fmt.Sprint(r.Start, r.End))
			covered += r.End - r.Start + 1
		}
	}
	if err == nil && covered != 16384 {
		err = fmt.Errorf("only %d of its 16384 slots are served", covered)
	}
	return found, s.blame(err)
}

// onPrimaries visits each primary in turn.
func (s *source) onPrimaries(ctx context.Context, visit func(server) error) error {
	primaries, err := s.primaries(ctx)
	for address := range primaries {
		if err == nil {
			primary := server{redis.NewClient(s.endpoint.options(address)), s.role}
			err = errors.Join(visit(primary), primary.Close())
		}
	}
	return err
}

// scan gives the keys of database 0 in batches. A key may come twice.
func (s *source) scan(ctx context.Context, take func(keys []string) error) error {
	return s.onPrimaries(ctx, func(primary server) error {
		for cursor := uint64(0); ; {
			// It is not retried, since a cursor means nothing to a server that has restarted.
			keys, next, err := primary.Scan(ctx, cursor, "", batchKeys).Result()
			if err != nil {
				return s.blame(err)
			}
			if err := take(keys); err != nil || next == 0 {
				return err
			}
			cursor = next
		}
	})
}

var keyspaceLine = regexp.MustCompile(`db(\d+):keys=(\d+)`)

// survey reports what the source holds besides database 0, and how many keys that has.
func (s *source) survey(ctx context.Context, r *report) error {
	return s.onPrimaries(ctx, func(primary server) error {
		info, err := primary.Info(ctx, "keyspace").Result()
		for _, line := range keyspaceLine.FindAllStringSubmatch(info, -1) {
			if line[1] != "0" {
				r.otherDatabase(line[1])
			}
		}
		// A user who may not ask these two can still copy every key.
		r.expected.Add(primary.DBSize(ctx).Val())
		if len(array(primary.Do(ctx, "FUNCTION", "LIST").Val())) > 0 {
			r.functions()
		}
		return s.blame(err)
	})
}

// A feed collects the names of the keys that change in the source, which announces them as it does to
// client-side caches. It does not announce changes to consumer groups.
type feed struct {
	primaries     map[string]uint64
	clients       []*redis.Client
	subscriptions []*redis.PubSub
	broken        atomic.Bool

	mu      sync.Mutex
	changed map[string]bool
}

func (s *source) subscribe(ctx context.Context) (*feed, error) {
	primaries, err := s.primaries(ctx)
	if err != nil {
		return nil, err
	}
	f := &feed{primaries: primaries, changed: map[string]bool{}}
	for address := range primaries {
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
			return nil, s.blame(fmt.Errorf("cannot follow its changes: %w", err))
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
		if message, ok := received.(*redis.Message); ok {
			f.mu.Lock()
			for _, key := range message.PayloadSlice {
				f.changed[key] = true
			}
			f.mu.Unlock()
		}
	}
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
