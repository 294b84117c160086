package sim

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/level"
)

// startUnderExpiringKeys starts a cluster of one group under clients that check that no key expires
// early or comes back, and that no write runs twice.
func startUnderExpiringKeys(seed int, trace io.Writer, m mode) (*Cluster, *Clients) {
	o, _ := drawSchedule(seed, theme{replicas: []int{3, 5, 5, 7}, spares: []int{0, 1}})
	o.Groups, o.Nodes, o.LeaseReads, o.Trace = 1, 0, o.LeaseReads && m.leases, trace
	if o.Level == 0 && seed%3 == 1 {
		o.Level = level.Fifth // which turns a TTL into a date
	}
	c := New(o)
	c.ExpectRecovery(SettleWithin)
	c.Run(time.Second)
	return c, c.StartClients(50 * time.Millisecond)
}

// mendClocks also checks that a rightly dated ID is then taken at once.
func mendClocks(c *Cluster, clients *Clients) error {
	for _, n := range c.nodes {
		n.SetWallError(0)
	}
	if c.ExpectRecovery(SettleWithin); c.Err() == nil {
		c.ExpectServed(0, []*Call{c.Leader(0).Submit("ONCE", clients.requestID(), "GETDEL", "nothing")})
	}
	clients.Audit()
	return c.Err()
}

// TestWallClocksThatJumpTogether lets any number of wall clocks jump either way, while the lead
// moves and minorities freeze or reboot.
func TestWallClocksThatJumpTogether(t *testing.T) {
	sweepModes(t, 100, 6, 100, func(seed int, trace io.Writer, m mode) error {
		c, clients := startUnderExpiringKeys(seed, trace, m)
		clients.UseAllCommands()
		for range 10 {
			jump, share := pick(c.random, -5*time.Hour, -3*time.Second, 0, 3*time.Second, 5*time.Hour), pick(c.random, 0, 0.6, 1)
			for _, n := range c.nodes {
				if c.chance(share) {
					c.After(pick(c.random, 0, c.upTo(time.Second)), func() { n.SetWallError(jump) })
				}
			}
			if leader := c.Leader(0); leader != nil && c.chance(0.3) {
				leader.Do(func(h *core.Core) { _ = h.Replicas.MoveLeader(0, 0) })
			}
			interruptMinority(c)
			c.Run(c.about(2 * time.Second))
		}
		return mendClocks(c, clients)
	})
}

func interruptMinority(c *Cluster) {
	all := voters(c, 0)
	c.random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	minority, stops := all[:c.random.IntN((len(all)+1)/2)], []func(*Node){(*Node).Crash, (*Node).PowerOff, (*Node).Pause}
	if !c.options.LeaseReads {
		stops = slices.Concat(stops, []func(*Node){(*Node).Freeze})
	}
	for _, n := range minority {
		pick(c.random, stops...)(n)
	}
	c.Run(c.upTo(2 * time.Second))
	for _, n := range minority {
		n.Start()
		n.Resume()
	}
}

// TestBothClocksOfOneMachineStop stops a machine, most often the leader's, while the network is down, so that
// no other leader is elected. Its wall clock stays behind until the next machine's turn.
func TestBothClocksOfOneMachineStop(t *testing.T) {
	sweep(t, 150, 6, func(seed int, trace io.Writer) error {
		c, clients := startUnderExpiringKeys(seed, trace, mode{})
		link := Link{Delay: pick[time.Duration](c.random, 1, 20, 100) * time.Millisecond}
		for range 6 {
			n, span := clients.anyNode(), c.upTo(pick(c.random, 200*time.Millisecond, 2*time.Second))
			if leader := c.Leader(0); leader != nil && c.chance(0.8) {
				n = leader
			}
			c.SetLinks(func(_, _ cluster.NodeID) Link { return Cut })
			n.Freeze()
			c.Run(span)
			n.SetWallError(-span)
			n.Resume()
			c.SetLinks(func(_, _ cluster.NodeID) Link { return link })
			for range 5 {
				clients.setExpiring(clients.token())
			}
			c.Run(c.about(2 * time.Second))
			n.SetWallError(0)
			c.Run(time.Second)
		}
		return mendClocks(c, clients)
	})
}
