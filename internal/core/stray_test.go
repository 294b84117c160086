package core_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/sim"
)

// n3 was left out of a new cluster, and saw the logs of n1 and n2 further along in the earlier one. Its heartbeats may
// accuse them before it is known for a stray, as timing decides. The group must then wait and say why, or else serve its own data.
func TestAStrayThatAccusesTheOthersMakesThemWaitAtWorst(t *testing.T) {
	var symptom error
	for seed := range uint64(12) {
		c := clusterWithAccusingStray(t, seed)
		n1, n2, stray := c.Node(1), c.Node(2), c.Node(3)
		stray.Resume()
		if !c.RunUntil(2*time.Second, func() bool { return refuses(n1, stray) && refuses(n2, stray) && refuses(stray, n1) }) {
			t.Fatalf("seed %d: the stray is not refused:\n%s", seed, c.Describe(0))
		}
		c.Run(time.Second)
		waits := !leads(n1)
		if c.RunUntil(10*time.Second, func() bool { return leads(stray) || leads(n2) || leads(n1) == waits }) {
			t.Fatalf("seed %d: the lead has changed:\n%s", seed, c.Describe(0))
		}
		stray.Wipe()
		stray.Start()
		c.Run(10 * time.Second)
		if !waits {
			mustReply(t, c, stray, "$3\r\nnew\r\n", "GET", "k")
			continue
		}
		symptom = fmt.Errorf("seed %d: a node of an earlier cluster has stopped the group", seed)
		for _, n := range []*sim.Node{n1, n2} {
			if status, _ := n.Status(0); c.Err() != nil || !strings.Contains(status.Waiting, "are empty or known to be old, so writes may be missing") {
				t.Fatalf("seed %d: %v: %s says %q", seed, c.Err(), n.Name, status.Waiting)
			}
		}
	}
	knownbug.Expect(t, "C6", symptom)
}

// clusterWithAccusingStray returns a cluster that n1 leads, with n3 paused since the earlier one.
func clusterWithAccusingStray(t *testing.T, seed uint64) *sim.Cluster {
	c := sim.New(sim.Options{Seed: seed, Replicas: 3})
	c.ExpectRecovery(2 * time.Second)
	for _, rebooted := range c.Nodes()[:2] { // a reboot makes the count of syncs jump
		rebooted.PowerOff()
	}
	c.Node(1).Start()
	c.Node(2).Start()
	c.ExpectRecovery(5 * time.Second)
	mustReply(t, c, c.Node(1), "+OK\r\n", "SET", "k", "old")
	c.Run(time.Second)
	c.Node(3).Pause()
	c.FoundAgain()
	if !c.RunUntil(3*time.Second, func() bool { return leads(c.Node(1)) }) {
		t.Fatalf("seed %d: the new cluster has no leader:\n%s", seed, c.Describe(0))
	}
	mustReply(t, c, c.Node(1), "+OK\r\n", "SET", "k", "new")
	c.Run(time.Second)
	return c
}

func leads(n *sim.Node) bool {
	status, _ := n.Status(0)
	return status.Role == "leader"
}

func refuses(n, peer *sim.Node) (found bool) {
	n.Do(func(c *core.Core) {
		for _, refusal := range c.Refusals() {
			found = found || refusal.Node == peer.Name
		}
	})
	return found
}
