package promises

import (
	"os"
	"syscall"
	"testing"
	"time"
)

// In each of these, three nodes confirm a write, one of them forgets it, and it is left with the two
// that never had it. No peer that saw it further along is in reach, so nobody can accuse it. They
// run with no load, and a busy machine cannot make them fail.
func TestUnwitnessed(t *testing.T) {
	if !full {
		t.Skip("needs HOLDFAST_FULL=1")
	}
	for name, schedule := range map[string]func(*cluster){
		"old-copied-while-down":   func(c *cluster) { restoredMachine(c, copyWhileDown) },
		"old-copied-while-paused": func(c *cluster) { restoredMachine(c, copyWhilePaused) },
		"init":                    func(c *cluster) { secondInit(c, false) },
		"init-after-vouch":        func(c *cluster) { secondInit(c, true) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			schedule(newCluster(t, layout{nodes: 5, groups: 1, relay: true}))
		})
	}
}

// restoredMachine keeps the seals on a lasting volume, and restores all the storage of one machine.
func restoredMachine(c *cluster, copyAndWrite func(c *cluster, forgetter, writer int) (confirmed bool)) {
	c.moveSealsToAVolume()
	c.found("init")
	members := c.members()
	writer, forgetter := members[0], members[2]
	c.mustConfirm(writer, "old")
	c.setLinks("leave two behind", around(members[3:], cut, cut))
	if !copyAndWrite(c, forgetter, writer) {
		return
	}
	c.kill(forgetter)
	c.rollBack(forgetter)
	c.loseSeal(forgetter)
	c.must(os.CopyFS(c.seal(forgetter), os.DirFS(c.seal(forgetter)+".old")))
	c.setLinks("hide the witnesses", around(members[:2], cut, cut))
	c.start(forgetter)
	c.expectKept(forgetter, "new")
}

// A node whose seal is on a volume does not count after a restart, so this write may well be refused.
func copyWhileDown(c *cluster, forgetter, writer int) bool {
	c.kill(forgetter)
	c.copyMachine(forgetter)
	c.start(forgetter)
	return c.confirms(writer, "new")
}

// This is a snapshot of a running machine's volumes. The process goes on, so the write must be confirmed.
func copyWhilePaused(c *cluster, forgetter, writer int) bool {
	c.pause(forgetter)
	hold(0.2) // for its threads to stop
	c.copyMachine(forgetter)
	c.resume(forgetter)
	c.mustConfirm(writer, "new")
	return true
}

// secondInit founds a cluster of which two nodes start late. A third loses its disk, and is set up
// again with init. Three founders may refuse to begin alone, unless an operator vouches for them.
func secondInit(c *cluster, vouch bool) {
	prepare := func(verb string, node int) error { return c.run(append([]string{verb}, c.identity(node)...)...) }
	for _, node := range c.everyNode() {
		c.must(prepare("init", node))
		if vouch {
			c.must(prepare("vouch", node))
		}
	}
	if c.start(0, 1, 2); vouch {
		c.mustConfirm(0, "new")
	} else if !c.confirms(0, "new") {
		return
	}
	c.kill(2)
	c.wipe(2)
	c.loseSeal(2)
	prepare("init", 2) // it may refuse
	c.setLinks("hide the witnesses", around([]int{0, 1}, cut, cut))
	c.start(2, 3, 4)
	c.expectKept(2, "new")
}

// moveSealsToAVolume must come before init. The temporary directory is in memory on some systems.
func (c *cluster) moveSealsToAVolume() {
	const tmpfs = 0x01021994
	for _, parent := range []string{c.dir, "/var/tmp", "."} {
		var volume syscall.Statfs_t
		if syscall.Statfs(parent, &volume) != nil || volume.Type == tmpfs {
			continue
		}
		if seals, err := os.MkdirTemp(parent, "seals-"); err == nil {
			c.must(os.Remove(c.seals))
			c.seals = seals
			return
		}
	}
	c.t.Fatal("found no lasting volume for the seals")
}

func (c *cluster) copyMachine(node int) {
	c.copyDisk(node)
	c.must(os.CopyFS(c.seal(node)+".old", os.DirFS(c.seal(node))))
}

func (c *cluster) setTrip(node int, value string) bool {
	return c.ask(node, command{"SET", "trip", value}) == "OK"
}

func (c *cluster) mustConfirm(node int, value string) {
	c.t.Helper()
	c.await(name(node)+" to confirm a write", func() bool { return c.setTrip(node, value) })
}

// confirms reports whether a node confirms a write within 10 s.
func (c *cluster) confirms(node int, value string) bool {
	for until := c.now() + 10*time.Second; c.now() < until; hold(0.1) {
		if c.setTrip(node, value) {
			return true
		}
	}
	c.t.Log("the write was never confirmed, so there is none to lose")
	return false
}

// expectKept reads for 6 s, in which the group may refuse, but may not give another value. Once
// the links are mended it must give that one.
func (c *cluster) expectKept(node int, value string) {
	c.t.Helper()
	answers := func() bool {
		a := c.attempt(node, []command{{"GET", "trip"}})[0]
		if a.answered() && a.Reply != value {
			c.t.Fatalf("BROKEN confirmed-write-kept: %s answered %q, after %q was confirmed", name(node), a.Reply, value)
		}
		return a.answered()
	}
	for until := c.now() + 6*time.Second; c.now() < until; hold(0.2) {
		answers()
	}
	c.heal()
	c.await(name(node)+" to answer a read", answers)
}
