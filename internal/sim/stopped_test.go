package sim

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// TestBothClocksOfAMinorityStop is TestBothClocksOfOneMachineStop for the leader's machine and as many
// others as leave a right majority. Each link has a delay of its own, so any voters may answer first.
func TestBothClocksOfAMinorityStop(t *testing.T) {
	sweep(t, 100, 4, func(seed int, trace io.Writer) error {
		c, clients := startUnderExpiringKeys(seed, trace, mode{})
		for range 6 {
			all, span := voters(c, 0), c.upTo(pick(c.random, 200*time.Millisecond, 2*time.Second))
			c.random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
			leader := max(0, slices.Index(all, c.Leader(0)))
			all[0], all[leader] = all[leader], all[0]
			stopped := all[:(len(all)-1)/2]
			c.SetLinks(func(_, _ cluster.NodeID) Link { return Cut })
			for _, n := range stopped {
				n.Freeze()
			}
			c.Run(span)
			for _, n := range stopped {
				n.SetWallError(-span)
				n.Resume()
			}
			c.SetLinks(func(_, _ cluster.NodeID) Link {
				return Link{Delay: pick[time.Duration](c.random, 1, 20, 100) * time.Millisecond}
			})
			for range 10 {
				clients.setExpiring(clients.token())
			}
			c.Run(c.about(2 * time.Second))
			for _, n := range stopped {
				n.SetWallError(0)
			}
			c.Run(time.Second)
		}
		return mendClocks(c, clients)
	})
}
