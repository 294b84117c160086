package promises

import (
	"math/rand/v2"
	"slices"
)

// machinesDie kills two machines for good, one after the other, with no operator. The first is replaced on bad links while
// leaders crash, and returns with an old disk. The second returns empty, and its spare loses its disk too.
func machinesDie(c *cluster, random *rand.Rand) {
	first, second := prepareSuccessors(c)
	c.awaitReady(first, second)

	c.change("healing may begin", func(w *world) { w.Voters = nil })
	c.setLinks("slow, so that the steps meet the faults", linksBy(func(int, int) link {
		return link{Delay: 30 * millisecond, Jitter: 60 * millisecond, Loss: 0.1}
	}))
	c.kill(0)
	hold(5)
	for range 4 {
		hold(0.5 + random.Float64())
		if members := c.claims()[random.IntN(c.groups)]; members != nil {
			c.kill(members[0])
			hold(0.5)
			c.start(members[0])
		}
	}
	awaitHealing(c, 0, first)
	c.heal()
	c.rollBack(0)
	c.start(0)

	c.kill(1)
	hold(6 + random.Float64())
	c.kill(second)
	c.wipe(second)
	c.start(second)
	awaitHealing(c, 1, second)
	c.wipe(1)
	c.start(1)
	c.learnVoters()
	c.setLinks("the old members with one present one", around([]int{0, 1, 2}, cut, cut))
	hold(4)
}

func awaitHealing(c *cluster, dead, spare int) {
	c.await(name(spare)+" to take the place of "+name(dead), func() bool {
		return !slices.ContainsFunc(c.claims(), func(voters []int) bool { return slices.Contains(voters, dead) || !slices.Contains(voters, spare) })
	})
}
