package promises

import (
	"context"
	"os"
	"runtime"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"
)

const slowSync = 100 * time.Millisecond

// Killing a process loses nothing that the kernel holds, so no crash can show whether a write was
// synced. Time can: with three disks of five slow, no write may be acknowledged faster than they
// sync. The groups have leaders on both kinds of node. Nor may any write fail, unless the machine was
// measured to stall for an election timeout. Such a write does not count among a writer's ten.
func TestAcknowledgementWaitsForAMajorityOfDisks(t *testing.T) {
	if !full || runtime.GOOS != "linux" {
		t.Skip("needs HOLDFAST_FULL=1 and Linux")
	}
	c := newCluster(t, layout{nodes: 5, groups: 5, slowDisks: 3})
	c.found("init")
	watching, stopWatching := context.WithCancel(t.Context())
	var watchers, writers sync.WaitGroup
	c.watch(watching, &watchers)
	for _, node := range c.everyNode() {
		for group := range c.groups {
			writers.Go(func() { c.timeWrites(node, group) })
		}
	}
	writers.Wait()
	stopWatching()
	watchers.Wait()
	if t.Failed() {
		c.logLoops()
	}
}

// logLoops ends the nodes, and shows what each has logged and where its loop was. See journal/bugs/T700-a-loop-stood-still-under-strace.md.
func (c *cluster) logLoops() {
	for _, node := range c.everyNode() {
		p := c.process(node)
		p.doomed.Store(true)
		p.Process.Signal(syscall.SIGQUIT)
		select {
		case <-p.exited:
		case <-time.After(patience):
		}
		log, _ := os.ReadFile(c.path(name(node) + ".log"))
		for i, part := range strings.Split(string(log), "\n\n") {
			if i == 0 || strings.Contains(part, "runThread") {
				c.t.Logf("%s: %s", name(node), part)
			}
		}
	}
}

func (c *cluster) timeWrites(node, group int) {
	for acknowledged, excused := 0, 0; acknowledged < 10; {
		switch a := c.attempt(node, []command{{"INCR", tagFor(group, c.groups)}})[0]; {
		case a.answered() && a.End-a.Start >= slowSync:
			acknowledged++
		case a.answered():
			c.t.Errorf("BROKEN synced-first: %s answered a write to group %d with %q in %v", name(node), group, a.Reply, a.End-a.Start)
			return
		case !c.failedInAStall(a):
			c.t.Errorf("BROKEN majority-commits: with no stall, %s answered a write to group %d with %q in %v", name(node), group, a.Reply, a.End-a.Start)
			return
		case excused == 10:
			c.t.Errorf("STARVED: the machine stalled too often to time the writes of %s to group %d", name(node), group)
			return
		default:
			excused++
		}
	}
}

// failedInAStall goes by the rule that checkCommits has for perfect links.
func (c *cluster) failedInAStall(a attempt) bool {
	if !slices.Contains([]string{"TRYAGAIN", "CLUSTERDOWN", "UNKNOWN"}, a.word()) {
		return false
	}
	time.Sleep(answerLimit) // a stall is recorded only once it has ended
	c.mutex.Lock()
	defer c.mutex.Unlock()
	s, found := c.record.stallBetween(a.Start-answerLimit, a.End, electionTimeout)
	if found {
		c.t.Logf("%s answered %q at %v, but %s stalled for %v at %v", name(a.Node), a.Reply, a.End, s.What, s.Length, s.At)
	}
	return found
}
