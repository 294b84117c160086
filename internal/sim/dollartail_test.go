package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// The reader's node is outside the group. It still hears the old leader, whose last indexes the new one uses again.
func TestDollarIsNotMovedByEntriesThatWereNeverCommitted(t *testing.T) {
	c := withOutsider(t)
	old := c.Leader(0)
	outsider := c.nodes[slices.IndexFunc(c.nodes, func(n *Node) bool { return !c.Members(0).Has(n.ID) })]
	writer := c.Node(old.ID%3 + 1)
	outsider.Ask("XADD", "x", "1-1", "event", "<old>")
	c.SetLinks(func(from, to cluster.NodeID) Link {
		if (from == old.ID || to == old.ID) && from != outsider.ID && to != outsider.ID {
			return Link{Loss: 1}
		} else if from == old.ID {
			return Link{Delay: 50 * time.Microsecond}
		}
		return Link{Delay: 200 * time.Microsecond}
	})
	for i := range 30 {
		old.Submit("SET", fmt.Sprint("k", i), "v")
		c.Run(2 * time.Millisecond)
	}
	reader := outsider.block(readFromDollar...)
	c.Run(250 * time.Millisecond)
	writer.Submit("XADD", "x", "1-2", "event", "<new>")
	if c.Run(5 * time.Second); !slices.Equal(tokensIn(reader.Reply), []string{"<new>"}) {
		t.Errorf("the reader got %q", reader.Reply)
	}
}
