package promises

import (
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"syscall"
	"time"
)

// No process can stop another's monotonic clock. So these nodes are the lab's, which are the
// real server on a clock that obeys orders on its standard input.

// freezeLasts is beyond the ten seconds from which a freeze counts as a reboot.
const freezeLasts = 13 * time.Second

// withStoppableClock turns a command that serves into the lab's, and returns where its orders go.
func (c *cluster) withStoppableClock(serve *exec.Cmd) (*exec.Cmd, io.Writer) {
	lab := c.path("holdfast-lab")
	if _, err := os.Stat(lab); err != nil {
		c.must(exec.Command("go", "build", "-o", lab, "../../cmd/holdfast-lab").Run())
	}
	program := exec.Command(lab, append([]string{"node"}, serve.Args[2:]...)...)
	orders, err := program.StdinPipe()
	c.must(err)
	fmt.Fprintln(orders, "{}")
	return program, orders
}

// freeze stops a node and its monotonic clock. Once thawed it counts as changing, since it will start again.
func (c *cluster) freeze(node int) (thaw func()) {
	p, began := c.process(node), time.Now()
	c.mark("freeze", changing, node)
	fmt.Fprintf(p.orders, `{"Frozen": true, "FrozenFor": %d}`, p.frozenFor)
	hold(0.05)
	c.pause(node)
	return func() {
		p.frozenFor += time.Since(began)
		fmt.Fprintf(p.orders, `{"FrozenFor": %d}`, p.frozenFor)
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
	members := c.members()
	leader, holders, laggards := members[0], members[1:3], members[3:]
	thaw := c.freeze(leader)
	time.Sleep(freezeLasts)
	thaw()
	c.awaitThawed(leader, 1)
	c.awaitReady(leader)
	c.mark("thawed", up, leader)

	c.setLinks("leave two behind", around(laggards, cut, cut))
	hold(2)
	thaw = c.freeze(leader)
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
