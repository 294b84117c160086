package core_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/sim"
)

func TestANodeThatGainsAReplicaRefusesNothing(t *testing.T) {
	c := writtenCluster(sim.Options{Spares: 1}, level.Newest)
	c.Run(3 * time.Second)
	var calls []*sim.Call
	for i := range 100 {
		if i == 20 {
			c.Leader(0).Do(func(h *core.Core) { _, _ = h.Replicas.Change(0, replica.Change{Kind: replica.AddLearner, Node: 6}) })
		}
		calls = append(calls, c.Node(6).Submit("INCR", "x"))
		c.Run(time.Millisecond)
	}
	c.Run(sim.AnswerWithin)
	if _, gained := c.Node(6).Status(0); !gained || c.Err() != nil {
		t.Fatalf("n6 has no replica; %v", c.Err())
	}
	for _, call := range calls {
		if !strings.HasPrefix(call.Reply, ":") {
			t.Fatalf("a write got %q", call.Reply)
		}
	}
}

func TestAChangeOfTheRelaySettingTakesEffectAtOnce(t *testing.T) {
	c := writtenCluster(sim.Options{NoRelay: true}, level.Newest)
	c.SetLink(1, 5, sim.Cut)
	c.SetLink(5, 1, sim.Cut)
	for _, relay := range []bool{true, false} {
		changed := *c.Config
		changed.Relay = relay
		for _, n := range c.Nodes() {
			n.Do(func(h *core.Core) { h.SetCluster(&changed) })
		}
		c.Run(5 * time.Second)
		status, _ := c.Node(1).Status(0)
		if reached := status.Followers[len(status.Followers)-1]; reached.Node != "n5" || reached.Supporting != relay {
			t.Fatalf("with relay = %t, n1 says %+v", relay, reached)
		}
	}
}

func TestANodeWithoutReplicasKnowsWhenItIsCutOff(t *testing.T) {
	c := writtenCluster(sim.Options{Spares: 1}, level.Newest)
	cutOffByItsOwnWord := func() (down bool) {
		c.Node(6).Do(func(h *core.Core) { _, known := h.Directory.Snapshot(); down = known[6] })
		return down
	}
	c.Node(1).PowerOff()
	c.Node(3).PowerOff()
	for range 60 {
		if c.Run(time.Second); cutOffByItsOwnWord() {
			t.Fatalf("at %v it takes itself for cut off, and three nodes are in reach", c.Now())
		}
	}
	cutOff(c, 6)
	if c.Run(7 * time.Second); !cutOffByItsOwnWord() {
		t.Fatal("it has not noticed")
	}
	c.HealLinks()
	if c.Run(3 * time.Second); cutOffByItsOwnWord() || c.Err() != nil {
		t.Fatalf("it has not noticed that it is back; %v", c.Err())
	}
}
