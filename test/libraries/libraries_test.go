package libraries

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/bsm/redislock"
	"github.com/go-redis/redis_rate/v10"
	"github.com/go-redsync/redsync/v4"
	"github.com/go-redsync/redsync/v4/redis/goredis/v9"
	"github.com/redis/go-redis/v9"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// patience ends a wait that would otherwise hang, and is the TTL of a lock that must not expire. It is no measure of speed.
const patience = 2 * time.Minute

// TestMain moves to Holdfast's own module, from which the nodes are built.
func TestMain(m *testing.M) {
	if err := os.Chdir("../.."); err != nil {
		panic(err)
	}
	m.Run()
}

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestLibraries(t *testing.T) {
	c := labtest.Start(t, lab.Options{Nodes: 6, Groups: 4, Direct: true}) // two in each zone, for cluster clients to route among
	first := c.Nodes()[0].Client
	for name, client := range map[string]redis.UniversalClient{
		"plain, RESP2":   redis.NewClient(&redis.Options{Addr: first, Password: c.Password, Protocol: 2}),
		"cluster, RESP3": redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{first}, Password: c.Password, Protocol: 3}),
	} {
		defer client.Close()
		must(t, client.ScriptFlush(t.Context()).Err()) // so that each meets NOSCRIPT
		t.Run("redsync, "+name, func(t *testing.T) { testRedsync(t, client) })
		t.Run("redislock, "+name, func(t *testing.T) { testRedislock(t, client) })
		t.Run("redis_rate, "+name, func(t *testing.T) { testRedisRate(t, client) })
		t.Run("asynq, "+name, func(t *testing.T) { testAsynq(t, client) })
	}
	t.Run("redis-py's lock", func(t *testing.T) {
		runProgram(t, c, []string{"/usr/bin/python3", "-c", "import redis.cluster"}, "lock.py")
	})
	t.Run("redlock and rate-limiter-flexible", func(t *testing.T) {
		runProgram(t, c, []string{"node", "-e", "require('redlock')"}, "locks.cjs")
	})
	t.Run("BullMQ and socket.io", func(t *testing.T) {
		runProgram(t, c, []string{"node", "-e", "require('bullmq')"}, "jobs.cjs")
	})
}

// program returns a command that runs in testdata, and finds the cluster in its environment.
func program(ctx context.Context, c *lab.Cluster, name string, args ...string) *exec.Cmd {
	var nodes []string
	for _, n := range c.Nodes() {
		nodes = append(nodes, n.Client)
	}
	command := exec.CommandContext(ctx, name, args...)
	command.Dir = "test/libraries/testdata"
	command.Env = append(os.Environ(), "HOLDFAST_NODE="+nodes[0], "HOLDFAST_NODES="+strings.Join(nodes, ","), "HOLDFAST_PASSWORD="+c.Password)
	return command
}

// runProgram runs a file of testdata, by the probe's interpreter. If the probe fails the test is skipped, unless HOLDFAST_FULL=1.
func runProgram(t *testing.T, c *lab.Cluster, probe []string, file string) {
	run := func(args ...string) ([]byte, error) {
		ctx, cancel := context.WithTimeout(t.Context(), patience)
		defer cancel()
		return program(ctx, c, probe[0], args...).CombinedOutput()
	}
	if _, err := run(probe[1:]...); err != nil && os.Getenv("HOLDFAST_FULL") != "1" {
		t.Skipf("this test needs %q to succeed in testdata", probe)
	}
	if output, err := run(file); err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
}

func testRedsync(t *testing.T, client redis.UniversalClient) {
	locks := redsync.New(goredis.NewPool(client))
	holder := locks.NewMutex(t.Name(), redsync.WithExpiry(patience))
	rival := locks.NewMutex(t.Name(), redsync.WithExpiry(patience), redsync.WithTries(1))
	must(t, holder.Lock())
	if err := rival.Lock(); err == nil {
		t.Fatal("the lock has two holders")
	}
	if unlocked, _ := rival.Unlock(); unlocked {
		t.Fatal("a rival unlocked it")
	}
	for name, step := range []func() (bool, error){holder.Extend, holder.Unlock} {
		if done, err := step(); !done {
			t.Fatalf("step %d: %v", name, err)
		}
	}
	must(t, rival.Lock())
}

func testRedislock(t *testing.T, client redis.UniversalClient) {
	ctx, locks := t.Context(), redislock.New(client)
	lock, err := locks.Obtain(ctx, t.Name(), patience, nil)
	must(t, err)
	if _, err := locks.Obtain(ctx, t.Name(), patience, nil); !errors.Is(err, redislock.ErrNotObtained) {
		t.Fatalf("a rival got %v", err)
	}
	must(t, lock.Refresh(ctx, time.Hour, nil))
	if ttl, err := lock.TTL(ctx); ttl <= patience || ttl > time.Hour+time.Minute {
		t.Fatalf("its TTL is %v: %v", ttl, err)
	}
	must(t, lock.Release(ctx))
	if err := lock.Release(ctx); !errors.Is(err, redislock.ErrLockNotHeld) {
		t.Fatalf("a second release got %v", err)
	}

	keys := []string{"{" + t.Name() + "}a", "{" + t.Name() + "}b"}
	_, err = locks.ObtainMulti(ctx, keys, 50*time.Millisecond, nil)
	must(t, err)
	_, err = locks.ObtainMulti(ctx, keys, patience, &redislock.Options{RetryStrategy: redislock.LinearBackoff(20 * time.Millisecond)})
	must(t, err) // once the first has expired
}

func testRedisRate(t *testing.T, client redis.UniversalClient) {
	ctx, limiter, limit, outcomes := t.Context(), redis_rate.NewLimiter(client), redis_rate.PerHour(4), ""
	for range 6 {
		result, err := limiter.Allow(ctx, t.Name(), limit)
		must(t, err)
		outcomes += fmt.Sprint(result.Allowed, (result.RetryAfter > 10*time.Minute), " ")
	}
	if want := "1 false 1 false 1 false 1 false 0 true 0 true "; outcomes != want {
		t.Errorf("got %q, want %q", outcomes, want)
	}
	must(t, limiter.Reset(ctx, t.Name()))
	if result, err := limiter.AllowAtMost(ctx, t.Name(), limit, 9); err != nil || result.Allowed != 4 {
		t.Errorf("after a reset: %+v, %v", result, err)
	}
}
