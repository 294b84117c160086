package core_test

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/sim"
)

// L209. The other node of n2's zone is n5, with which it shares no group. Only that link tells a lossy host from a lossy line.
func TestALinkWithoutHeartbeatsTellsALossyHostFromALossyLine(t *testing.T) {
	for seed := range uint64(8) {
		for _, ofHost := range []bool{true, false} {
			c := busyCluster(t, sim.Options{Seed: seed, Nodes: 6, Replicas: 3, Groups: 2})
			spoilingLinks(sim.Link{Delay: time.Millisecond, Loss: 0.4})(c, c.Node(2))
			if !ofHost {
				c.SetLink(5, 2, sim.Healthy)
			}
			c.Run(6 * time.Second)
			if own, _, _ := sicknessOf(c.Node(2)); (own.Kind == "lossy-host") != ofHost {
				t.Errorf("seed %d: the host is at fault: %v; it says %+v", seed, ofHost, own)
			}
		}
	}
}
