package promises

import (
	"math/rand/v2"
	"os"
	"os/exec"
	"strings"
	"time"
)

func (l layout) fromLastRelease() layout {
	l.lastRelease = true
	return l
}

func (c *cluster) installLastRelease() {
	if output, err := exec.Command("go", "run", "../lastrelease", c.path("last")).CombinedOutput(); err != nil {
		c.t.Fatalf("building the last release: %v: %s", err, output)
	}
	for node := range c.programs {
		c.programs[node] = c.path("last")
	}
}

// rollUpgrade moves the nodes from the last release to this program, back, and on again, and then finalizes.
// Links are bad throughout. Each node is killed soon after it changes program, and so are the
// finalize command and the leaders that it is talking to.
func rollUpgrade(c *cluster, random *rand.Rand) {
	last, next := c.path("last"), binaryPath
	slow := linksBy(func(int, int) link { return link{Delay: 10 * millisecond, Jitter: 30 * millisecond, Loss: 0.05} })
	roll := func(program string, nodes []int) {
		for _, node := range nodes {
			c.setLinks("random links", spare(random, shuffled(random, c.everyNode())[:4], slow))
			choose(random, c.terminate, func(node int) { c.kill(node) })(node)
			c.programs[node] = program
			c.start(node)
			hold(random.Float64())
			c.kill(node)
			c.start(node)
			hold(1)
		}
	}
	order := shuffled(random, c.everyNode())
	roll(next, order[:4])
	roll(last, order[:3])
	roll(next, append(order[:3:3], order[4:]...))

	c.setLinks("slow, so that the steps meet the faults", slow)
	finalize := func() *exec.Cmd {
		return exec.CommandContext(c.t.Context(), next, "finalize", "--parallel", "1", "--cluster", c.path("cluster.toml"), "--password-file", c.path("password"))
	}
	for wait := 10 * millisecond; wait < time.Second; wait *= 2 {
		command := finalize()
		c.must(command.Start())
		time.Sleep(wait)
		victim := choose(random, c.everyNode()...)
		c.kill(victim)
		command.Process.Kill()
		command.Wait()
		c.start(victim)
	}
	if output, err := finalize().CombinedOutput(); err != nil {
		c.t.Fatalf("finalize: %v: %s", err, output)
	}
	c.await("every directory and group to be at the new level", func() bool {
		output, _ := exec.Command(next, "upgrade", "--cluster", c.path("cluster.toml")).Output()
		return strings.Contains(string(output), "the cluster is at level")
	})
	hold(2)
	for _, node := range c.everyNode() {
		log, err := os.ReadFile(c.path(name(node) + ".log"))
		if c.must(err); strings.Contains(string(log), "state hash") {
			c.t.Errorf("%s has data that differs from that of other replicas", name(node))
		}
	}
}
