// Shares times one user's few writes beside another user's flood, in the same slot of a local cluster.
//
//	go build -o bin/ ./cmd/... ./bench/shares
//	bin/shares -binary bin/holdfast -flood places -connections 16 -depth 500
//
// The nodes run on this program's cores. So do both users, in this one process, unless they are given others:
//
//	taskset -c 0-23 bin/shares -binary bin/holdfast -flood-cores 24-29 -light-cores 30-31
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tarrow/holdfast/internal/auth"
	"github.com/tarrow/holdfast/internal/lab"
)

var (
	binary      = flag.String("binary", "holdfast", "the nodes' program")
	nodes       = flag.Int("nodes", 3, "nodes, each with a replica of every group")
	groups      = flag.Int("groups", 1, "groups; only the scattered flood reaches more than one")
	kind        = flag.String("flood", "places", "places, values, large, scripts, searches or scattered")
	connections = flag.Int("connections", 16, "of the flood")
	depth       = flag.Int("depth", 500, "of each of their pipelines")
	floodNodes  = flag.Int("flood-nodes", 0, "how many nodes the flood connects to, if not all")
	zoneDelay   = flag.Duration("zone-delay", 0, "one way, between zones")
	duration    = flag.Duration("duration", 10*time.Second, "of the flood")
	floodCores  = flag.String("flood-cores", "", "run the flood in a process of its own, on these cores, as taskset lists them")
	lightCores  = flag.String("light-cores", "", "the same for the light user")
)

var parts = map[string]func(ctx context.Context, access []string) (report string){"light": runLight, "flood": runFlood}

// The light user has so many connections, which each assign a driver at this interval.
const lightConnections, interval = 60, 200 * time.Millisecond

var (
	noise  = fmt.Sprint(rand.Perm(20000))
	floods = map[string]func() []any{
		"places": func() []any {
			return []any{"GEOADD", "{oslo}places", 10 + rand.Float64(), 59 + rand.Float64(), rand.N(20000)}
		},
		"values":    func() []any { return []any{"SET", fmt.Sprint("{oslo}", rand.N(20000)), noise[:1000]} },
		"large":     func() []any { return []any{"SET", fmt.Sprint("{oslo}", rand.N(200)), noise[:100_000]} },
		"scattered": func() []any { return []any{"SET", rand.N(100_000), noise[:100]} },
		"scripts": func() []any {
			return []any{"EVAL", "for i = 1, 100 do redis.call('INCR', KEYS[1]) end", 1, "{oslo}count"}
		},
		"searches": func() []any {
			return []any{"GEOSEARCH", "{oslo}places", "FROMLONLAT", 10 + rand.Float64(), 59 + rand.Float64(), "BYRADIUS", 5, "km", "ASC"}
		},
	}
)

func main() {
	if flag.Parse(); floods[*kind] == nil || *connections < 1 || *depth < 1 {
		log.Fatal("give a -flood that -help lists, and -connections and -depth above zero")
	}
	if part := parts[flag.Arg(0)]; part != nil { // see runOn
		fmt.Print(part(context.Background(), flag.Args()[1:]))
	} else if err := run(context.Background()); err != nil {
		log.Fatal(err)
	}
}

func run(ctx context.Context) error {
	dir, err := lab.NewTempDir("")
	if err != nil {
		return err
	}
	defer dir.Remove()
	const user = "[[user]]\nname = %q\nrights = [\"read\", \"write\"]\npasswords = [%q]\n"
	users, password := filepath.Join(dir.Path, "users"), fmt.Sprint(rand.Uint64())
	if err := os.WriteFile(users, fmt.Appendf(nil, user+user, "dispatch", auth.HashOf(password), "location", auth.HashOf(password)), 0o600); err != nil {
		return err
	}
	c, err := lab.Start(ctx, lab.Options{Binary: *binary, Nodes: *nodes, Groups: *groups, Replicas: *nodes, Direct: *zoneDelay == 0, ZoneDelay: *zoneDelay, Flags: []string{"--users-file", users}})
	if err != nil {
		return err
	}
	defer c.Close()
	access := []string{password}
	for _, node := range c.Nodes() {
		access = append(access, node.Client)
	}
	if *kind == "searches" {
		send(ctx, connect(access, "location", 0), floods["places"], 20000, new(atomic.Int64), new(atomic.Int64))
	}
	var (
		both         sync.WaitGroup
		light, flood string
	)
	both.Go(func() { light = runOn(ctx, *lightCores, "light", access) })
	both.Go(func() { flood = runOn(ctx, *floodCores, "flood", access) })
	both.Wait()
	fmt.Printf("light: %s; flood: %s\n", light, flood)
	return nil
}

// runOn runs a user's part in this process, or in one of its own if it is given cores.
func runOn(ctx context.Context, cores, part string, access []string) string {
	if cores == "" {
		return parts[part](ctx, access)
	}
	child := exec.CommandContext(ctx, "taskset", slices.Concat([]string{"-c", cores}, os.Args, []string{part}, access)...)
	child.Stderr = os.Stderr
	report, err := child.Output()
	if err != nil {
		return err.Error()
	}
	return string(report)
}

// connect takes the password, followed by the nodes' addresses.
func connect(access []string, user string, node int) *redis.Client {
	return redis.NewClient(&redis.Options{Addr: access[1+node%*nodes], Username: user, Password: access[0], PoolSize: 1, MaxRetries: -1, ReadTimeout: time.Minute})
}

func runFlood(ctx context.Context, access []string) string {
	var (
		all             sync.WaitGroup
		served, refused atomic.Int64
	)
	end := time.Now().Add(*duration)
	for i := range *connections {
		if *floodNodes > 0 {
			i %= *floodNodes
		}
		all.Go(func() {
			for own := connect(access, "location", i); time.Now().Before(end); {
				send(ctx, own, floods[*kind], *depth, &served, &refused)
			}
		})
	}
	all.Wait()
	return fmt.Sprintf("%.0f commands/s, %d refused", float64(served.Load())/(*duration+time.Since(end)).Seconds(), refused.Load())
}

func runLight(ctx context.Context, access []string) string {
	var all sync.WaitGroup
	beside, end := timings{errors: map[string]int{}}, time.Now().Add(*duration)
	for i := range lightConnections {
		all.Go(func() { beside.assign(ctx, connect(access, "dispatch", i), end) })
	}
	all.Wait()
	for text, count := range beside.errors {
		log.Printf("%d times: %s", count, text)
	}
	slices.Sort(beside.waits)
	at := func(share float64) float64 {
		return beside.waits[int(share*float64(len(beside.waits)-1))].Seconds() * 1000
	}
	return fmt.Sprintf("p50 %.1f ms, p99 %.1f, longest %.0f, %d of %d failed", at(0.5), at(0.99), at(1), beside.failed, len(beside.waits))
}

func send(ctx context.Context, client *redis.Client, command func() []any, count int, served, refused *atomic.Int64) {
	pipe := client.Pipeline()
	for range count {
		pipe.Do(ctx, command()...)
	}
	replies, _ := pipe.Exec(ctx) // each reply has its own error
	for _, reply := range replies {
		if reply.Err() == nil || reply.Err() == redis.Nil {
			served.Add(1)
		} else {
			refused.Add(1)
		}
	}
}

type timings struct {
	mu     sync.Mutex
	waits  []time.Duration
	failed int
	errors map[string]int
}

// assign times each write from when it was due, so that a long wait counts for all that it holds up.
func (t *timings) assign(ctx context.Context, client *redis.Client, end time.Time) {
	client.Ping(ctx)
	for due := time.Now().Add(rand.N(interval)); due.Before(end) && time.Now().Before(end); due = due.Add(interval) {
		time.Sleep(time.Until(due))
		trip := fmt.Sprint(rand.Uint64())
		err := client.Do(ctx, "MCAS", "{oslo}driver:"+trip, "", trip, "{oslo}trip:"+trip, "", trip).Err()
		t.mu.Lock()
		if t.waits = append(t.waits, time.Since(due)); err != nil {
			t.failed++
			t.errors[err.Error()]++
		}
		t.mu.Unlock()
	}
}
