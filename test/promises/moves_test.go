package promises

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
)

// whileSlotsMove adds moves to a schedule of faults.
func whileSlotsMove(faults func(*cluster, *rand.Rand)) func(*cluster, *rand.Rand) {
	return func(c *cluster, random *rand.Rand) {
		defer c.keepMovingSlots()()
		faults(c, random)
	}
}

// keepMovingSlots has one operator for each group's share of the slots, who sends it from group to group.
func (c *cluster) keepMovingSlots() (finish func()) {
	c.change("slots move", func(w *world) { w.SlotsMove = true })
	var operators sync.WaitGroup
	var stop atomic.Bool
	var moves atomic.Int64
	for share := range c.groups {
		slots := fmt.Sprintf("%d-%d", share*16384/c.groups, (share+1)*16384/c.groups-1)
		operators.Go(func() {
			for to := share + 1; !stop.Load(); to++ {
				if err := c.run("move-slots", slots, "--to", fmt.Sprint(to%c.groups)); err != nil {
					c.t.Error(err)
					return
				}
				moves.Add(1)
			}
		})
	}
	return func() {
		stop.Store(true)
		c.heal()
		operators.Wait()
		c.t.Logf("%d moves", moves.Load())
	}
}
