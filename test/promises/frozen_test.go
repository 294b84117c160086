package promises

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"syscall"
	"time"
)

// freezeLasts is beyond the ten seconds from which a freeze counts as a reboot.
const freezeLasts = 13 * time.Second

// freeze stops a node and its monotonic clock, which has stood still for lost before. Once thawed the node counts as changing,
// since it will start again.
func (c *cluster) freeze(node int, lost *time.Duration) (thaw func()) {
	began := time.Now()
	c.mark("freeze", changing, node)
	fmt.Fprintf(c.clockOrders[node], `{"Frozen": true, "FrozenFor": %d}`, *lost)
	hold(0.05)
	c.pause(node)
	return func() {
		*lost += time.Since(began)
		fmt.Fprintf(c.clockOrders[node], `{"FrozenFor": %d}`, *lost)
		c.signal(syscall.SIGCONT, []int{node})
	}
}

func (c *cluster) awaitThawed(node, freezes int) {
	c.await(name(node)+" to start again", func() bool {
		log, _ := os.ReadFile(c.path(name(node) + ".log"))
		return strings.Count(string(log), "starting again") == freezes && c.ask(node, command{"PING"}) == "PONG"
	})
}

// frozenMachines freezes a leader under load. Then it leaves a thawed node with two that missed some writes, as a restored
// machine would be. Those three must take no write, although they may after a mere pause.
func frozenMachines(c *cluster, _ *rand.Rand) {
	var lost time.Duration
	members := c.members()
	leader, holders, laggards := members[0], members[1:3], members[3:]
	thaw := c.freeze(leader, &lost)
	time.Sleep(freezeLasts)
	thaw()
	c.awaitThawed(leader, 1)
	c.awaitReady(leader)
	c.mark("thawed", up, leader)

	c.setLinks("leave two behind", around(laggards, cut, cut))
	hold(2)
	thaw = c.freeze(leader, &lost)
	time.Sleep(freezeLasts)
	c.setLinks("hide the holders", around(holders, cut, cut))
	thaw()
	c.awaitThawed(leader, 2)
	hold(4)
	if c.ask(laggards[0], command{"SET", "after-a-freeze", "1"}) == "OK" {
		c.t.Errorf("%s made a majority with two that were behind, although it had been frozen", name(leader))
	}
	c.heal()
	c.awaitReady(leader)
	c.mark("thawed", up, leader)
}
