package operations

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9/logging"

	"github.com/tarrow/holdfast/client"
	"github.com/tarrow/holdfast/internal/admin/overview"
	"github.com/tarrow/holdfast/internal/lab"
)

// patience ends a wait that would otherwise hang. It is no measure of speed.
const patience = time.Minute

// go-redis logs every failed dial, and these tests cause many.
func init() { logging.Disable() }

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// eventually calls try until it returns nil.
func eventually(t *testing.T, try func() error) {
	t.Helper()
	deadline := time.Now().Add(patience)
	for err := try(); err != nil; err = try() {
		if time.Now().After(deadline) {
			t.Fatal(err)
		}
		time.Sleep(50 * time.Millisecond)
	}
}

// look runs a command that needs no password.
func look(t *testing.T, c *lab.Cluster, args ...string) (string, error) {
	output, err := c.Run(t.Context(), append(args, "--cluster", c.ClusterFile)...)
	return withoutJump(machineJump(), output, err)
}

func privileged(c *lab.Cluster, args ...string) []string {
	return append(args, "--cluster", c.ClusterFile, "--password-file", c.PasswordFile)
}

// operate runs a command that needs the password, and must succeed.
func operate(t *testing.T, c *lab.Cluster, args ...string) {
	t.Helper()
	_, err := c.Run(t.Context(), privileged(c, args...)...)
	must(t, err)
}

func status(t *testing.T, c *lab.Cluster) (o overview.Overview) {
	t.Helper()
	output, err := look(t, c, "status", "--json")
	must(t, err)
	must(t, json.Unmarshal([]byte(output), &o))
	return o
}

func awaitSilentDoctor(t *testing.T, c *lab.Cluster) {
	t.Helper()
	eventually(t, func() error {
		output, err := look(t, c, "doctor")
		if err == nil && output != "" {
			t.Fatalf("doctor exited 0, yet said %q", output)
		}
		return err
	})
}

// connect returns a client that knows the running nodes of one zone.
func connect(t *testing.T, c *lab.Cluster, zone string) *client.Client {
	t.Helper()
	var addresses []string
	for _, n := range c.Nodes() {
		if n.Zone == zone && n.PID() != 0 {
			addresses = append(addresses, n.Client)
		}
	}
	connection, err := client.New(client.Options{Addrs: addresses, Password: c.Password})
	must(t, err)
	t.Cleanup(func() { connection.Close() })
	return connection
}

// counters is a load in which each worker owns some counters, and so knows the
// one right answer to every request. A request that fails, a write that is lost
// or applied twice, and a stale read all fail the test.
type counters struct {
	// acknowledged holds each counter's last acknowledged value.
	acknowledged [96]atomic.Int64
	// stop waits for one more pass over every counter, and ends the load.
	stop func()
}

func counterKey(i int) string { return fmt.Sprint("counter:", i) }

// startCounters sends the load through the nodes of the given zones.
func startCounters(t *testing.T, c *lab.Cluster, zones ...string) *counters {
	const workers = 12
	load := &counters{}
	var stopping atomic.Bool
	var working sync.WaitGroup
	var clients []*client.Client
	for _, zone := range zones {
		clients = append(clients, connect(t, c, zone))
	}
	for worker := range workers {
		working.Go(func() {
			for pass, last := 0, false; !last; pass++ {
				last = stopping.Load()
				for i := worker; i < len(load.acknowledged); i += workers {
					if err := load.bump(i, clients[pass%len(clients)], clients[(pass+1)%len(clients)]); err != nil {
						t.Error(err)
						return
					}
					time.Sleep(10 * time.Millisecond)
				}
			}
		})
	}
	load.stop = func() { stopping.Store(true); working.Wait() }
	t.Cleanup(load.stop)
	return load
}

func (l *counters) bump(i int, writer, reader *client.Client) error {
	want := l.acknowledged[i].Load() + 1
	if got, err := writer.Write(context.Background(), "INCR", counterKey(i)).Int64(); err != nil || got != want {
		return fmt.Errorf("INCR %s gave %d, %v; want %d", counterKey(i), got, err, want)
	}
	l.acknowledged[i].Store(want)
	if got, err := reader.Read(context.Background(), "GET", counterKey(i)).Int64(); err != nil || got != want {
		return fmt.Errorf("GET %s gave %d, %v; want %d", counterKey(i), got, err, want)
	}
	return nil
}

// settled checks that every group has five voters, no majority in one zone and
// no learner, and that each node holds just what the groups say it does.
func settled(t *testing.T, c *lab.Cluster) (held map[string]int) {
	t.Helper()
	held = map[string]int{}
	for _, g := range status(t, c).Groups {
		inZone := map[string]int{}
		for _, name := range g.Voters {
			held[name]++
			inZone[c.Node(name).Zone]++
		}
		if len(g.Voters) != 5 || len(g.Learners) > 0 || slices.ContainsFunc(lab.Zones, func(zone string) bool { return inZone[zone] > 2 }) {
			t.Errorf("group %d has voters %v in zones %v, and learners %v", g.ID, g.Voters, inZone, g.Learners)
		}
	}
	eventually(t, func() error {
		for name, replicas := range c.Survey(t.Context()) {
			if len(replicas) != held[name] {
				return fmt.Errorf("%s is a member of %d groups, but holds %+v", name, held[name], replicas)
			}
		}
		return nil
	})
	return held
}
