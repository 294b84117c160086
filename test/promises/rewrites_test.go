package promises

import (
	"math/rand/v2"
	"slices"
	"time"
)

// rewritesInAbsence keeps a node away while a few keys are written again and again. It returns behind lines that
// need 40 s for those writes, and two others die. The data is small, so writes must commit within promise 5's time.
func rewritesInAbsence(c *cluster, _ *rand.Rand) {
	const keys, writes, mbits = 4, 1600, 20
	// Only lines between zones can be narrow, so a node in the same zone could pass on the writes at any rate.
	const away = 2
	others := slices.DeleteFunc(c.members(), func(node int) bool { return node == away })
	if slices.ContainsFunc(others, func(node int) bool { return c.line(node, away) == nil }) {
		c.t.Fatalf("%s must be alone in its zone", name(away))
	}
	dead := others[2:]
	c.kill(away)
	for i := range writes {
		key, value := c.load.blob(i % keys)
		c.ask(others[0], once(time.Now(), "SET", key, value))
	}
	c.setLinks("narrow lines to "+name(away), linksBy(func(_, to int) link {
		if to != away {
			return link{}
		}
		return link{Mbits: mbits, Buffer: 50 * millisecond, Ample: true}
	}))
	c.start(away)
	c.kill(dead...)
	hold(16)
	if c.snapshotsSent() == 0 {
		c.t.Error("no snapshot was sent")
	}
	c.heal()
	c.start(dead...)
	c.compareCopies()
}
