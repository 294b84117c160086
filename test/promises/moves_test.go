package promises

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
)

func init() {
	everything = append(everything,
		scenario{"moves-single-relay", single, slotsMove, nil},
		scenario{"moves-large-hashes", largeHashes, slotsMove, nil})
}

// slotsMove has one operator for each group's share of the slots, who sends it from group to group while anything fails.
func slotsMove(c *cluster, random *rand.Rand) {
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
	defer func() {
		stop.Store(true)
		c.heal()
		operators.Wait()
		c.t.Logf("%d moves", moves.Load())
	}()
	randomFaults(c, random)
}
