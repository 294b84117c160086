package sim

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/resp"
)

func TestOneOfManyConditionalWritesToTheCatalogWins(t *testing.T) {
	c := New(Options{Nodes: 12, Groups: 3, Spares: 1, Catalog: true})
	c.ExpectRecovery(SettleWithin)
	replies := map[string]int{}
	for _, n := range c.nodes {
		n.Do(func(h *core.Core) {
			h.Catalog.Do(func(reply resp.Reply, err error) {
				if replies[reply.Text]++; err != nil {
					t.Errorf("%s: %v", n.Name, err)
				}
			}, "SET", "key", "taken", "NX", "GET")
		})
	}
	if c.Run(3 * time.Second); replies[""] != 1 || replies["taken"] != 12 || c.Err() != nil {
		t.Errorf("the replies were %v; error: %v", replies, c.Err())
	}
}
