package promises

import (
	"fmt"
	"math/rand/v2"
	"time"
)

// keepFollowersBusy sends each node bursts of reads, since only a busy follower serves any. Those reads
// are of many slots, or they would travel as one request. Meanwhile more clients read what was just written.
func (l *load) keepFollowersBusy() {
	burst := make([]command, 240)
	for i := range burst {
		burst[i] = command{"GET", fmt.Sprint("absent", i)}
	}
	for _, node := range l.everyNode() {
		l.keepDoing(1, func() {
			l.attempt(node, burst)
			time.Sleep(150 * millisecond)
		})
	}
	l.keepDoing(2, func() {
		l.appendAndLook(0)
		time.Sleep(5 * millisecond)
	})
}

// busyFollowers has followers serve reads, on links that are fast enough for that and yet let them lag.
// The leader is cut off together with one of them, and then a follower returns with an old disk, and an empty one.
func busyFollowers(c *cluster, random *rand.Rand) {
	c.load.keepFollowersBusy()
	for range 3 {
		c.setLinks("fast and uneven", linksBy(func(int, int) link { return link{Delay: choose[time.Duration](random, 0, 1, 8) * millisecond} }))
		hold(3)
		c.requireCounted("holdfast_follower_reads_total")
		pair := c.members()[:2]
		c.setLinks("strand the leader and a follower", around(pair, cut, cut))
		for range 100 { // both soon notice, so ask often until then
			c.load.running.Go(func() { c.load.look(pair[1], 0, c.load.tags[0]+"unwritten") })
			time.Sleep(4 * millisecond)
		}
		hold(2)
	}
	c.heal()
	forgetOnce(c, (*cluster).rollBack)
	forgetOnce(c, (*cluster).wipe)
}
