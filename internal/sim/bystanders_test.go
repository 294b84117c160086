package sim

import (
	"fmt"
	"strings"
	"testing"
	"time"
)

// besideASilentGroup returns a node of group 1, once group 0 has frozen. The two share no node.
func besideASilentGroup() (*Cluster, *Node) {
	c := New(Options{Nodes: 6, Replicas: 3, Groups: 2})
	c.Run(3 * time.Second)
	origin := c.Leader(1)
	origin.Ask("SET", c.Tag(0), "met")
	for _, id := range c.Config.FirstPlacement()[0].Voters {
		c.Node(id).Pause()
	}
	return c, origin
}

func TestClientsThatWaitForASilentGroupDelayNoneOfAnother(t *testing.T) {
	c, origin := besideASilentGroup()
	for driver := range 4000 {
		origin.block("BLPOP", fmt.Sprint(c.Tag(0), driver), "0")
	}
	for range 20 {
		origin.Ask("RPUSH", c.Tag(1), "job")
		pop := origin.block("BLPOP", c.Tag(1), "0")
		if c.Run(100 * time.Millisecond); !strings.Contains(pop.Reply, "job") {
			t.Fatalf("at %v, a pop from the healthy group has %q", c.Now(), pop.Reply)
		}
		c.Run(400 * time.Millisecond)
	}
}

func TestALargeWriteToASilentGroupKeepsOutNoneToAnother(t *testing.T) {
	c, origin := besideASilentGroup()
	key, value := c.Tag(0), strings.Repeat("v", 1<<20)
	origin.Submit("MSET", key+"1", value, key+"2", value, key+"3", value, key+"4", value)
	if c.Run(10 * time.Millisecond); !origin.Ask("SET", c.Tag(1), value).Served() {
		t.Error("the write to the healthy group was refused")
	}
}
