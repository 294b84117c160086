package clients

import (
	"strings"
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
