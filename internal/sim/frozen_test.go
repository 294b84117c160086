package sim

import (
	"io"
	"slices"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// A hypervisor pauses the leader's machine, clocks and all, and its network returns a little after it
// does. The leader cannot tell that its lease has run out, so by default it must not rely on one.
func TestALeaderWhoseClocksWereFrozenGivesNoOldValue(t *testing.T) {
	c := New(Options{Seed: 1})
	c.ExpectRecovery(SettleWithin)
	n := c.Leader(0)
	c.ExpectServed(0, []*Call{n.Submit("SET", "key", "old")})
	c.Run(time.Second)
	n.Freeze()
	c.SetLinks(func(from, to cluster.NodeID) Link { return linkIf(from == n.ID || to == n.ID, Cut) })
	c.ExpectServed(0, []*Call{c.Node(n.ID%5+1).Submit("SET", "key", "new")})

	n.Resume()
	read := n.Submit("GET", "key")
	c.Run(200 * time.Millisecond)
	c.HealLinks()
	if c.RunUntil(AnswerWithin, func() bool { return read.Ended }); c.Err() != nil || read.Reply != "$3\r\nnew\r\n" {
		t.Errorf("the machine that was paused answers %q; error: %v", read.Reply, c.Err())
	}
}

// TestFrozenMinoritiesOnSlowLinks has followers confirm their own reads, which they do only on slow
// links, while a leader and some of its followers wake together from a pause that stopped their clocks.
func TestFrozenMinoritiesOnSlowLinks(t *testing.T) {
	frozen := theme{
		name: "frozen minorities", replicas: []int{3, 4, 5, 5, 5, 7}, spares: []int{0, 1, 2},
		main: []fault{(*faults).freezeAroundLeader}, related: slices.Concat(memberFaults, trustFaults), variety: 4,
	}
	sweep(t, 600, 12, func(seed int, trace io.Writer) error {
		c, f, clients := mode{}.newSchedule(seed, trace, frozen)
		c.ExpectRecovery(SettleWithin)
		f.begin()
		c.Run(c.about(20 * time.Second))
		f.end()
		c.ExpectRecovery(SettleWithin)
		clients.Audit()
		return c.Err()
	})
}

// freezeAroundLeader slows every link, and then freezes a leader and some other nodes for long enough that
// the rest can elect another. The links between the two sides return later, each at its own time.
func (f *faults) freezeAroundLeader(*Node) {
	g, slow := f.anyGroup(), Link{Delay: pick[time.Duration](f.random, 20, 50, 100) * time.Millisecond, Loss: pick(f.random, 0, 0.1)}
	f.SetLinks(func(_, _ cluster.NodeID) Link { return slow })
	f.quietUntil = f.Now() + pick[time.Duration](f.random, 1, 4)*time.Second
	f.soon(time.Second, func() {
		share := pick(f.random, 0.2, 0.4)
		asleep := slices.DeleteFunc(slices.Clone(f.nodes), func(n *Node) bool {
			return !f.mayStrike(n) || n != f.Leader(g) && !f.chance(share)
		})
		lasts := time.Second + f.upTo(time.Second)
		for _, n := range asleep {
			n.Freeze()
			f.soon(lasts, n.Resume)
			for _, other := range f.nodes {
				if !slices.Contains(asleep, other) {
					join := func(link Link) { f.SetLink(n.ID, other.ID, link); f.SetLink(other.ID, n.ID, link) }
					join(Cut)
					f.soon(lasts+pick(f.random, 0, f.upTo(time.Second)), func() { join(slow) })
				}
			}
		}
	})
}
