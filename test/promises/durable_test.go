package promises

import (
	"fmt"
	"os"
	"os/exec"
	"runtime"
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
// sync. The groups have leaders on both kinds of node. A busy machine cannot make this fail.
func TestAcknowledgementWaitsForAMajorityOfDisks(t *testing.T) {
	if !full || runtime.GOOS != "linux" {
		t.Skip("needs HOLDFAST_FULL=1, Linux and strace")
	}
	c := newCluster(t, layout{nodes: 5, groups: 5, slowDisks: 3})
	c.found("init")
	var writers sync.WaitGroup
	for _, node := range c.everyNode() {
		for group := range c.groups {
			writers.Go(func() {
				for range 10 {
					a := c.attempt(node, []command{{"INCR", tagFor(group, c.groups)}})[0]
					if !a.answered() || a.End-a.Start < slowSync {
						t.Errorf("BROKEN synced-first: %s answered a write to group %d with %q in %v", name(node), group, a.Reply, a.End-a.Start)
						return
					}
				}
			})
		}
	}
	writers.Wait()
}
