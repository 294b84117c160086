package promises

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"runtime"
	"slices"
	"sync"
	"testing"
	"time"
)

const slowSync = 100 * time.Millisecond

// withSlowSyncs runs a program under strace, which delays each sync. The program keeps its process ID.
func withSlowSyncs(program *exec.Cmd) *exec.Cmd {
	inject := fmt.Sprint("inject=fsync,fdatasync:delay_enter=", slowSync.Microseconds())
	return exec.Command("strace", append([]string{"-D", "-f", "--seccomp-bpf", "-o", os.DevNull,
		"-e", "trace=fsync,fdatasync", "-e", inject}, program.Args...)...)
}

// Killing a process loses nothing that the kernel holds, so no crash can show whether a write was
// synced. Time can: with three disks of five slow, no write may be acknowledged faster than they
// sync. The groups have leaders on both kinds of node. Nor may any write fail, unless the machine was
// measured to stall for an election timeout. Such a write does not count among a writer's ten.
func TestAcknowledgementWaitsForAMajorityOfDisks(t *testing.T) {
	if !full || runtime.GOOS != "linux" {
		t.Skip("needs HOLDFAST_FULL=1, Linux and strace")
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
