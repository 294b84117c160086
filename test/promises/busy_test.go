package promises

import (
	"context"
	"fmt"
	"math/rand/v2"
	"strings"
	"sync"
	"time"
)

// These make an overload on any machine, whatever the nodes' thresholds are. Each write has to leave its leader's
// zone, by one of two lines. At 30% loss those deliver eight large writes a second, so one from every sender takes 3.7 s.
const (
	largeSenders, largeBytes = 30, 128 << 10
	overloadedMbits          = 6
)

// busyLinks makes the nodes send extra copies of their packets. A slow link counts as busy at a lower rate than a
// fast one, so they do on any machine. It then crashes a leader among large writes and bulk loads, twice: on lossy
// links, where a fast machine may serve them all, and on lines too narrow for them, where the nodes must shed.
func busyLinks(c *cluster, _ *rand.Rand) {
	everyLink := func(why string, l link) { c.setLinks(why, linksBy(func(int, int) link { return l })) }
	crashLeader := func() {
		leader := c.members()[0]
		c.kill(leader)
		hold(2)
		c.start(leader)
		hold(2)
	}
	everyLink("slow and lossy", link{Delay: 120 * millisecond, Loss: 0.3, Duplicate: 0.05})
	hold(6)
	c.requireCounted("holdfast_link_copied_packets_total")

	lossy := link{Delay: 40 * millisecond, Loss: 0.3}
	everyLink("lossy", lossy)
	defer c.load.overload()()
	hold(7)
	crashLeader()

	const shed = "holdfast_requests_shed_total"
	earlier := c.counted(shed)
	lossy.Mbits, lossy.Buffer = overloadedMbits, 100*millisecond
	everyLink("lossy and narrow", lossy)
	if hold(7); c.counted(shed) <= earlier {
		c.t.Error("nothing was shed in 7 s of overload")
	}
	crashLeader()
}

// overload keeps large writes, which are not recorded, waiting in group 0, and sends it bulk loads.
func (l *load) overload() (stop func()) {
	ctx, cancel := context.WithCancel(l.ctx)
	var senders sync.WaitGroup
	repeat := func(gap time.Duration, send func()) {
		senders.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(rand.N(2 * gap)) {
				send()
			}
		})
	}
	for i := range largeSenders {
		large := command{"SET", fmt.Sprint(l.tags[0], "large", i), strings.Repeat("x", largeBytes)}
		repeat(100*millisecond, func() { l.ask(l.anyNode(), large) })
	}
	for range 2 {
		repeat(200*millisecond, func() { l.pipeline(0, bulkLength) })
	}
	return func() {
		cancel()
		senders.Wait()
	}
}
