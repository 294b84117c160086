package promises

import (
	"fmt"
	"math/rand/v2"
	"os/exec"
	"path/filepath"
	"sync"
	"time"
)

// In these schedules the nodes run as `holdfast-lab node`, whose wall clock can be set through its standard input.

// labProgram builds that beside the program under test.
var labProgram = sync.OnceValue(func() string {
	path := filepath.Join(buildDir, "holdfast-lab")
	if output, err := exec.Command("go", "build", "-o", path, "../../cmd/holdfast-lab").CombinedOutput(); err != nil {
		panic(fmt.Sprintf("building holdfast-lab: %v\n%s", err, output))
	}
	return path
})

func (c *cluster) withOwnClock(node int, serve *exec.Cmd) *exec.Cmd {
	program := exec.Command(labProgram(), append([]string{"node"}, serve.Args[2:]...)...)
	orders, err := program.StdinPipe()
	c.must(err)
	c.clockOrders[node] = orders
	c.setClock(node, c.clockErrors[node])
	return program
}

func (c *cluster) setClock(node int, wrongBy time.Duration) {
	c.clockErrors[node] = wrongBy
	_, _ = fmt.Fprintf(c.clockOrders[node], "{\"ClockOffset\": %d}\n", wrongBy) // a node that is down gets it as it starts
}

// wrongClocks steps and slews most or all of the wall clocks, also within a failover and a reboot of every node.
// The errors stay within the minute that request IDs allow, and are many times a key's TTL.
func wrongClocks(c *cluster, random *rand.Rand) {
	all := c.everyNode()
	setClocks := func(nodes []int, wrongBy time.Duration) {
		c.change(fmt.Sprintf("the clocks of %v are off by %v", nodes, wrongBy), func(*world) {})
		for _, node := range nodes {
			c.setClock(node, wrongBy)
		}
	}
	for _, wrongBy := range []time.Duration{25 * time.Second, -25 * time.Second} {
		setClocks(all, wrongBy)
		hold(3)
		victim := choose(random, all...)
		c.kill(victim)
		setClocks(shuffled(random, all)[:3], 0)
		hold(2)
		c.start(victim)
		c.awaitReady(all...)

		c.kill(all...)
		for _, node := range all {
			c.loseSeal(node)
		}
		setClocks(all, wrongBy)
		c.start(all...)
		c.awaitReady(all...)
		hold(2)
		setClocks(all, 0)
		for gain := time.Duration(0); gain < 300*millisecond; gain += millisecond {
			for _, node := range all {
				c.setClock(node, gain)
			}
			hold(0.01)
		}
	}
}
