// Flood times a few writes beside a load of new keys that outruns the disks of a local cluster.
//
//	go build -o bin/ ./cmd/... ./bench/flood
//	bin/flood -binary bin/holdfast-lab -connections 16 -depth 500   # a bulk load
//	bin/flood -binary bin/holdfast-lab -connections 200 -depth 16   # short pipelines
//	bin/flood -binary bin/holdfast-lab -connections 4000 -depth 1   # many light connections
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tarrow/holdfast/internal/lab"
)

var (
	binary      = flag.String("binary", "holdfast-lab", "the nodes' program; holdfast-lab, unless -disk is 0")
	nodes       = flag.Int("nodes", 5, "nodes, each with a replica of every group")
	groups      = flag.Int("groups", 1, "groups")
	disk        = flag.Float64("disk", 131, "MB a second that each disk writes, or 0 for no limit")
	connections = flag.Int("connections", 16, "of the flood")
	depth       = flag.Int("depth", 500, "of each of their pipelines")
	duration    = flag.Duration("duration", time.Minute, "of the flood")
)

// The others are so many connections, which each write 100 bytes at this interval.
const others, interval = 60, 120 * time.Millisecond

func main() {
	if flag.Parse(); *connections < 1 || *depth < 1 {
		log.Fatal("give -connections and -depth above zero")
	}
	c, err := lab.Start(context.Background(), lab.Options{Binary: *binary, Nodes: *nodes, Groups: *groups, Direct: true, Faulty: *disk > 0, DiskMBPerSecond: *disk})
	if err != nil {
		log.Fatal(err)
	}
	defer c.Close()
	client := func(i int) *redis.Client {
		return redis.NewClient(&redis.Options{Addr: c.Nodes()[i%*nodes].Client, Password: c.Password, PoolSize: 1, MaxRetries: -1, ReadTimeout: time.Minute, WriteTimeout: time.Minute})
	}
	var (
		all             sync.WaitGroup
		stored, refused atomic.Int64
		beside          timings
	)
	before, end := sumOfTerms(c), time.Now().Add(*duration)
	for i := range *connections {
		all.Go(func() { flood(client(i), end, &stored, &refused) })
	}
	for i := range others {
		all.Go(func() { beside.write(client(i), fmt.Sprint("other:", i), end) })
	}
	all.Wait()
	slices.Sort(beside.waits)
	at := func(share float64) int64 { return beside.waits[int(share*float64(len(beside.waits)-1))].Milliseconds() }
	fmt.Printf("others: p50 %d ms, p99 %d, longest %d, %d of %d failed; flood: %.0f keys/s, %d refused; %d elections\n",
		at(0.5), at(0.99), at(1), beside.failed, len(beside.waits), float64(stored.Load())/duration.Seconds(), refused.Load(), sumOfTerms(c)-before)
}

func flood(client *redis.Client, end time.Time, stored, refused *atomic.Int64) {
	defer client.Close()
	var seed [32]byte
	copy(seed[:], fmt.Sprint(rand.Uint64()))
	noise, ctx := rand.NewChaCha8(seed), context.Background()
	for time.Now().Before(end) {
		pipe, values := client.Pipeline(), make([]byte, 1000**depth)
		_, _ = noise.Read(values)
		for value := range slices.Chunk(values, 1000) {
			pipe.Set(ctx, fmt.Sprintf("{%d}%x", value[0]%16, value[:8]), value, 0)
		}
		replies, _ := pipe.Exec(ctx) // each reply has its own error
		for _, reply := range replies {
			if reply.Err() == nil {
				stored.Add(1)
			} else {
				refused.Add(1)
			}
		}
	}
}

type timings struct {
	mu     sync.Mutex
	waits  []time.Duration
	failed int
}

// write times each write from when it was due, so that a long wait counts for all that it holds up.
func (t *timings) write(client *redis.Client, key string, end time.Time) {
	defer client.Close()
	for due := time.Now().Add(rand.N(interval)); due.Before(end) && time.Now().Before(end); due = due.Add(interval) {
		time.Sleep(time.Until(due))
		err := client.Set(context.Background(), key, make([]byte, 100), 0).Err()
		t.mu.Lock()
		if t.waits = append(t.waits, time.Since(due)); err != nil {
			t.failed++
		}
		t.mu.Unlock()
	}
}

func sumOfTerms(c *lab.Cluster) (sum uint64) {
	highest := map[int]uint64{}
	for _, replicas := range c.Survey(context.Background()) {
		for _, r := range replicas {
			highest[r.Group] = max(highest[r.Group], r.Term)
		}
	}
	for _, term := range highest {
		sum += term
	}
	return sum
}
