package clients

import (
	"bufio"
	"errors"
	"fmt"
	"net"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/resp"
)

// A cluster client asks each node of its zone, and adds up the answers.
func TestAClusterClientCountsSocketIOsServersInEveryZone(t *testing.T) {
	t.Parallel()
	c := start(t)
	for subscribe, count := range map[string]string{"SUBSCRIBE": "NUMSUB", "SSUBSCRIBE": "SHARDNUMSUB"} {
		const channel = " socket.io-request#/#"
		for _, n := range c.Nodes() {
			server := dialRaw(t, c, n)
			server.send(subscribe+channel, "PING")
			for range 2 {
				_, err := resp.ReadReply(server.replies)
				must(t, err)
			}
		}
		time.Sleep(settle)
		sums := map[string]int64{}
		for _, n := range c.Nodes() {
			sums[n.Zone] += countAt(t, c, n, "PUBSUB "+count+channel)
		}
		for zone, sum := range sums {
			if sum != int64(len(c.Nodes())) {
				t.Errorf("by %s, zone %s counts %d servers of %d", count, zone, sum, len(c.Nodes()))
			}
		}
	}
}

// countAt gives zero for a node that has no slots, which no cluster client asks.
func countAt(t *testing.T, c *lab.Cluster, n *lab.Node, command string) int64 {
	asker := dialRaw(t, c, n)
	asker.send("CLUSTER MYID", "CLUSTER SLOTS", command)
	var replies [3]resp.Reply
	for i := range replies {
		var err error
		replies[i], err = resp.ReadReply(asker.replies)
		must(t, err)
	}
	if !strings.Contains(flatten(replies[1]), replies[0].Text) {
		return 0
	}
	return replies[2].Elements[1].Int
}

// node-redis's plain client asks one node, and its cluster client adds up all those of its zone.
func TestNodeRedisCountsEveryServerIfEachHasItsOwnHost(t *testing.T) {
	t.Parallel()
	c := start(t)
	const channel = " socket.io-request#/#"
	dial := func(host int, n *lab.Node) rawClient {
		dialer := net.Dialer{LocalAddr: &net.TCPAddr{IP: net.IPv4(127, 0, 0, byte(2+host))}}
		conn, err := dialer.Dial("tcp", n.Client)
		if errors.Is(err, syscall.EADDRNOTAVAIL) {
			t.Skip("this system has only one loopback address")
		}
		must(t, err)
		t.Cleanup(func() { conn.Close() })
		r := rawClient{conn, t, bufio.NewReader(conn)}
		r.send("AUTH "+c.Password, "CLIENT SETINFO LIB-NAME node-redis")
		r.expect("OK", "OK")
		return r
	}
	for host, n := range c.Nodes() {
		server := dial(host, n)
		server.send("SUBSCRIBE" + channel)
		server.expect("subscribe" + channel + " 1")
	}
	time.Sleep(settle)
	for host, own := range c.Nodes() {
		for _, n := range c.Nodes() {
			want := " 0"
			if n == own {
				want = fmt.Sprint(" ", len(c.Nodes()))
			}
			if n.Zone == own.Zone {
				asker := dial(host, n)
				asker.send("PUBSUB NUMSUB" + channel)
				asker.expect(channel[1:] + want)
			}
		}
	}
}
