package clients

import (
	"context"
	"maps"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// TestHostileScripts sends every hostile script, over and over, to the slot that an ordinary client uses.
// Each first changes that client's counter. None may be applied, and none may cost an election or a dispute.
func TestHostileScripts(t *testing.T) {
	labtest.FullOnly(t)
	text, err := os.ReadFile("../../internal/script/testdata/hostile.lua")
	must(t, err)
	var scripts []string
	for line := range strings.Lines(string(text)) {
		if line != "\n" && !strings.HasPrefix(line, "--") {
			scripts = append(scripts, "redis.call('incrby', KEYS[1], 1000000) local big, twin = ('x'):rep(2 ^ 20), ('x'):rep(2 ^ 20) "+line)
		}
	}
	c := start(t)
	connect := func(i int) *redis.Client {
		client := redis.NewClient(&redis.Options{Addr: c.Nodes()[i%len(c.Nodes())].Client, Password: c.Password, MaxRetries: -1, ReadTimeout: patience})
		t.Cleanup(func() { client.Close() })
		return client
	}
	before := terms(t, c)

	const senders = 8
	var sending sync.WaitGroup
	for i := range senders {
		sending.Go(func() {
			client := connect(i)
			for next := i; next < 2*len(scripts); next += senders {
				source := scripts[next%len(scripts)]
				if err := client.Eval(t.Context(), source, []string{"n"}).Err(); err == nil || err == redis.Nil || strings.Contains(err.Error(), "bug") {
					t.Errorf("%s gave %v", source, err)
				}
			}
		})
	}
	ctx, ended := context.WithCancel(t.Context())
	go func() { sending.Wait(); ended() }()
	defer sending.Wait()
	ordinary, count, slowest := connect(0), int64(0), time.Duration(0)
	for ctx.Err() == nil {
		began := time.Now()
		if got, err := ordinary.Incr(t.Context(), "n").Result(); err != nil || got != count+1 {
			t.Fatalf("write %d gave %d, %v", count+1, got, err)
		}
		count, slowest = count+1, max(slowest, time.Since(began))
	}
	t.Logf("%d ordinary writes, of which the slowest took %v", count, slowest)
	if after := terms(t, c); !maps.Equal(before, after) {
		t.Errorf("there was an election: the groups' terms went from %v to %v", before, after)
	}
	if output, err := c.Run(t.Context(), "compare", "--cluster", c.ClusterFile, "--password-file", c.PasswordFile); err != nil {
		t.Errorf("the replicas differ: %v\n%s", err, output)
	}
}
