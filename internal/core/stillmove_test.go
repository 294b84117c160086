package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/sim"
)

// A move needs the two to agree within a second. They may differ by no more than their last writes did.
func TestGroupsThatRanAheadByDifferentAmountsAgreeOnTheTime(t *testing.T) {
	c := steadyCluster(sim.Options{Groups: 2})
	outage(c, c.Nodes(), func(n *sim.Node) { n.PowerOff(); n.SetWallError(time.Hour) }, time.Second)
	for g := range cluster.GroupID(2) {
		c.Run(3 * time.Second)
		mustReply(t, c, c.Leader(g), "+OK\r\n", "SET", c.Tag(g), "v")
	}
	outage(c, c.Nodes(), func(n *sim.Node) { n.PowerOff(); n.SetWallError(0) }, time.Second)
	var deadlines [2]int64
	for g := range cluster.GroupID(2) {
		mustReply(t, c, c.Leader(g), "+OK\r\n", "SET", c.Tag(g), "v", "EX", "60")
		if _, err := fmt.Sscanf(c.Leader(g).Ask("PEXPIRETIME", c.Tag(g)).Reply, ":%d", &deadlines[g]); err != nil {
			t.Fatal(err)
		}
	}
	var symptom error
	if apart := (time.Duration(deadlines[1]-deadlines[0]) * time.Millisecond).Abs(); apart > 4*time.Second {
		t.Fatalf("the groups are %v apart", apart)
	} else if apart > time.Second {
		symptom = fmt.Errorf("the groups are %v apart", apart)
	}
	knownbug.Expect(t, "A266", symptom)
}
