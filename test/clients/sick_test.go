package clients

import (
	"bufio"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
	"github.com/tarrow/holdfast/internal/lab/proxy"
)

// A counter raises its key, and returns the value and the address that its client now has for that key.
type counter func() (value int, address string)

func counterProgram(t *testing.T, c *lab.Cluster, seed *lab.Node, args ...string) counter {
	command := program(t, c, []*lab.Node{seed}, args...)
	input, _ := command.StdinPipe()
	pipe, _ := command.StdoutPipe()
	must(t, command.Start())
	t.Cleanup(func() { input.Close(); command.Wait() })
	lines := bufio.NewReader(pipe)
	return func() (value int, address string) {
		fmt.Fprintln(input)
		_, err := fmt.Fscanln(lines, &value, &address)
		must(t, err)
		return value, address
	}
}

func startRedirecting(t *testing.T) *lab.Cluster {
	needRedisPy(t)
	needIORedis(t)
	c := labtest.Start(t, lab.Options{})
	settings := *c.Config()
	settings.Redirect = true
	must(t, os.WriteFile(c.ClusterFile, settings.Marshal(), 0o644))
	return c
}

// followStockClients starts three cluster clients. The function that it returns has them write until all use a node.
func followStockClients(t *testing.T, c *lab.Cluster, seed *lab.Node) (awaitClientsAt func(*lab.Node)) {
	goRedis := redis.NewClusterClient(&redis.ClusterOptions{Addrs: []string{seed.Client}, Password: c.Password, ClusterStateReloadInterval: time.Hour})
	t.Cleanup(func() { goRedis.Close() })
	counters := map[string]counter{
		"redis-py": counterProgram(t, c, seed, debianPython, "testdata/counter.py"),
		"ioredis":  counterProgram(t, c, seed, "node", "testdata/counter.cjs"),
		"go-redis": func() (int, string) {
			value, err := goRedis.Incr(t.Context(), "go").Result()
			must(t, err)
			owner, err := goRedis.MasterForKey(t.Context(), "go")
			must(t, err)
			return int(value), owner.Options().Addr
		},
	}
	count := 0
	return func(n *lab.Node) {
		for began, arrived := time.Now(), 0; arrived < len(counters); time.Sleep(20 * time.Millisecond) {
			count, arrived = count+1, 0
			for name, raise := range counters {
				if value, address := raise(); value != count || time.Since(began) > patience/2 {
					t.Fatalf("write %d of %s gave %d, and it uses %s, not %s", count, name, value, address, n.Client)
				} else if address == n.Client {
					arrived++
				}
			}
		}
	}
}

func TestStockClusterClientsLeaveASlowNode(t *testing.T) {
	c := startRedirecting(t)
	slow, other := c.Node("n1"), c.Node("n4")
	awaitClientsAt := followStockClients(t, c, slow)
	awaitClientsAt(slow)

	_, err := c.Inject(t.Context(), lab.Fault{Kind: lab.Link, From: []string{slow.Name}, To: []string{"all"}, Condition: proxy.Condition{Delay: 40 * time.Millisecond}})
	must(t, err)
	began := time.Now()
	awaitClientsAt(other)
	t.Logf("all three had left after %v", time.Since(began))

	if _, err := slow.Get(t.Context(), "/healthz"); err == nil || !strings.Contains(err.Error(), "another node") {
		t.Errorf("the slow node's /healthz gave %v", err)
	}
	_, err = other.Get(t.Context(), "/healthz")
	must(t, err)
	if findings, _ := c.Run(t.Context(), "doctor", "--cluster", c.ClusterFile); !strings.Contains(findings, "n1 is on a slow host") {
		t.Errorf("doctor says %q", findings)
	}
}
