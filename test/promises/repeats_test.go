package promises

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"
)

// repeatedIDs sends each of many IDs through every node at once, while leaders crash, pause and are
// cut off. The links are slow, so that the copies reach a leader while the first is still under way.
func repeatedIDs(c *cluster, random *rand.Rand) {
	slow := linksBy(func(int, int) link { return link{Delay: 10 * millisecond, Jitter: 30 * millisecond, Duplicate: 0.05} })
	defer c.load.repeat(12, func() {
		c.load.contest(c.load.anyGroup())
		time.Sleep(rand.N(100 * millisecond))
	})()
	for round := range 12 {
		c.setLinks("slow", slow)
		hold(1 + random.Float64())
		members := c.members()
		victims, seconds := members[:choose(random, 1, 1, 2)], 0.2+random.Float64()
		switch round % 3 {
		case 0:
			c.kill(victims...)
			hold(seconds)
			c.start(victims...)
		case 1:
			c.pause(victims...)
			hold(seconds)
			c.resume(victims...)
		case 2:
			c.setLinks("strand the leader", around(victims, choose(random, link{}, cut), cut))
			hold(seconds)
		}
	}
	c.requireCounted("holdfast_requests_joined_total")
}

// repeat has several clients each do some work over and over.
func (l *load) repeat(clients int, work func()) (stop func()) {
	ctx, cancel := context.WithCancel(l.ctx)
	var working sync.WaitGroup
	for range clients {
		working.Go(func() {
			for ctx.Err() == nil {
				work()
			}
		})
	}
	return func() {
		cancel()
		working.Wait()
	}
}

// contest sends one ID to every node at once, and again while any attempt fails. Half of the time
// the ID is misused: each attempt then carries either of two appends.
func (l *load) contest(group int) {
	key := l.ledgerKey(group)
	rivals := []*operation{l.newAppend(group, key), l.newAppend(group, key)}[:1+rand.N(2)]
	prefix := once(time.Now())
	for i, o := range rivals {
		o.Commands[0] = slices.Concat(prefix, o.Commands[0])
		if len(rivals) == 2 {
			o.Rival = rivals[1-i].Token
		}
	}
	var mutex sync.Mutex
	var racing sync.WaitGroup
	for i, node := range rand.Perm(l.nodes) {
		racing.Go(func() {
			o := rivals[i%len(rivals)]
			for range 3 {
				a := l.try(node, o)
				mutex.Lock()
				o.Attempts = append(o.Attempts, a)
				mutex.Unlock()
				if a.answered() || o.lostToRival(a) {
					return
				}
				node = l.otherNode(node)
			}
		})
	}
	racing.Wait()
	for _, o := range rivals {
		l.keep(o)
	}
}

// lostToRival is true of the error for an ID that was used with other arguments.
func (o *operation) lostToRival(a attempt) bool { return o.Rival != "" && a.word() == "ERR" }

// checkRival wants at most one of two appends under one ID applied, and ERR only if the other was.
func checkRival(o *operation, positions map[string]int, v *verdict) {
	applied, rivalApplied := positions[o.Token] > 0, positions[o.Rival] > 0
	v.require("one-write-an-id", !applied || !rivalApplied, "applied, and so was %s: %v", o.Rival, o)
	if slices.ContainsFunc(o.Attempts, o.lostToRival) {
		v.require("one-write-an-id", rivalApplied, "refused, though %s was not applied: %v", o.Rival, o)
	}
}
