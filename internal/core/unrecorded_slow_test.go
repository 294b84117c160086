package core_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/sim"
)

// doubtOnSlowLinks sends a command under ONCE to every node, and returns an error if one is left in doubt.
// On such links a node outside the group asks a second member before the first has answered.
func doubtOnSlowLinks(t *testing.T, want string, command ...string) (doubt error) {
	c := sim.New(sim.Options{Seed: 1, Replicas: 3, Spares: 3})
	c.SetLinks(func(_, _ cluster.NodeID) sim.Link { return sim.Link{Delay: 100 * time.Millisecond} })
	c.ExpectRecovery(sim.SettleWithin)
	c.Run(3 * time.Second)
	for range 3 {
		for _, n := range c.Nodes() {
			if call := n.Ask(append([]string{"ONCE", requestID(c.Wall(), "try")}, command...)...); call.InDoubt() {
				doubt = fmt.Errorf("%s answered %q", n.Name, call.Reply)
			} else if !strings.HasPrefix(call.Reply, want) {
				t.Errorf("%s answered %q", n.Name, call.Reply)
			}
		}
	}
	if c.Err() != nil {
		t.Error(c.Err())
	}
	return doubt
}

func TestAnEmptyPopIsSureDespiteItsOtherAttempts(t *testing.T) {
	if err := doubtOnSlowLinks(t, "_\r\n", "BLPOP", "jobs", "0.001"); err != nil {
		t.Error(err)
	}
}

func TestAMissingScriptIsSureDespiteItsOtherAttempts(t *testing.T) {
	if err := doubtOnSlowLinks(t, "-NOSCRIPT", "EVALSHA", strings.Repeat("0", 40), "1", "jobs"); err != nil {
		t.Error(err)
	}
}
