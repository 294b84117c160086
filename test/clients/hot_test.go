package clients

import (
	"context"
	"fmt"
	"regexp"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tarrow/holdfast/client"
	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

func TestClientsLeaveTheLeaderOfAHotGroup(t *testing.T) {
	labtest.FullOnly(t) // the machine must have room for 20,000 reads a second
	c := startRedirecting(t)
	leader, beside := c.Node("n0"), c.Node("n3")
	awaitClientsAt := followStockClients(t, c, leader)
	awaitClientsAt(leader)

	ctx, stop := context.WithCancel(t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer stop()
	for range 8 {
		load.Go(func() { readInBulk(ctx, c, c.Node("n2")) })
	}
	awaitClientsAt(beside)

	ours, err := client.New(client.Options{Addrs: []string{c.Node("n1").Client}, Password: c.Password})
	must(t, err)
	defer ours.Close()
	time.Sleep(time.Second) // it fetches the slot map in the background
	const requests = 300
	for range requests {
		must(t, ours.Read(ctx, "EXISTS", "one key").Err())
	}
	for _, name := range []string{"n1", "n4"} {
		metrics, err := c.Node(name).Get(ctx, "/metrics")
		must(t, err)
		forwarded, _ := strconv.Atoi(regexp.MustCompile(`(?m)^holdfast_requests_forwarded_total\S* (\d+)`).FindStringSubmatch(string(metrics))[1])
		if forwarded < requests/4 {
			t.Errorf("%s got %d of the Go client's %d requests, and shares its zone with one other follower", name, forwarded, requests)
		}
	}
}

func readInBulk(ctx context.Context, c *lab.Cluster, n *lab.Node) {
	reader := redis.NewClient(&redis.Options{Addr: n.Client, Password: c.Password})
	defer reader.Close()
	for ctx.Err() == nil {
		pipeline := reader.Pipeline()
		for i := range 1000 {
			pipeline.Exists(ctx, fmt.Sprint("key", i))
		}
		_, _ = pipeline.Exec(ctx) // only the load matters
	}
}
