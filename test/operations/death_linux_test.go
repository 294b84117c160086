package operations

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
	"github.com/tarrow/holdfast/internal/lab/proxy"
)

// processState returns the state and the parent of a process, or nothing if there is none.
func processState(pid int) (state string, parent int) {
	stat, _ := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	_, _ = fmt.Sscan(string(stat[strings.LastIndexByte(string(stat), ')')+1:]), &state, &parent)
	return state, parent
}

// watcherOf returns the process ID of a node's only child.
func watcherOf(t *testing.T, n *lab.Node) (pid int) {
	t.Helper()
	eventually(t, func() error {
		processes, _ := filepath.Glob("/proc/[0-9]*")
		for _, process := range processes {
			pid, _ = strconv.Atoi(filepath.Base(process))
			if state, parent := processState(pid); parent == n.PID() && state != "Z" {
				return nil
			}
		}
		return errors.New("the node has no watcher")
	})
	return pid
}

func awaitEnd(t *testing.T, pid int) {
	t.Helper()
	eventually(t, func() error {
		if state, _ := processState(pid); state != "" && state != "Z" {
			return fmt.Errorf("process %d is left behind", pid)
		}
		return nil
	})
}

// The reason that the followers give shows whether a notice came, however slow the machine is.
func TestFollowersLearnOfADeathOnlyFromTheWatcher(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		toWatcher, toNode syscall.Signal
		loss              float64
		flags             []string
		want              string
	}{
		"SIGKILL":                      {toNode: syscall.SIGKILL, want: "died"},
		"SIGKILL with 30% loss":        {toNode: syscall.SIGKILL, loss: 0.3, want: "died"},
		"a fatal error of the runtime": {toNode: syscall.SIGABRT, want: "died"},
		"the watcher gets SIGTERM":     {toWatcher: syscall.SIGTERM, toNode: syscall.SIGKILL, want: "died"},
		"the watcher is dead":          {toWatcher: syscall.SIGKILL, toNode: syscall.SIGKILL, want: "silent"},
		"the machine is cut off":       {toNode: syscall.SIGKILL, loss: 1, want: "silent"},
		"SIGSTOP":                      {toNode: syscall.SIGSTOP, want: "silent"},
		"reads use leases":             {toNode: syscall.SIGKILL, flags: []string{"--lease-reads"}, want: "silent"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := labtest.Start(t, lab.Options{Nodes: 3, Replicas: 3, Groups: 1, Flags: test.flags})
			setKey(t, c, "key", "before")
			leader, _, err := c.Leader(t.Context(), 0)
			must(t, err)
			watcher := 0
			if test.flags == nil {
				watcher = watcherOf(t, leader)
				must(t, syscall.Kill(watcher, test.toWatcher))
			}
			if test.loss > 0 {
				_, err := c.Inject(t.Context(), lab.Fault{Kind: lab.Link, From: []string{leader.Name}, To: []string{"all"}, Condition: proxy.Condition{Drop: test.loss}})
				must(t, err)
			}
			leader.MayEnd()
			must(t, syscall.Kill(leader.PID(), test.toNode))
			eventually(t, func() error {
				for _, n := range c.Nodes() {
					if n != leader && strings.Contains(n.LogTail(), "reason="+test.want) {
						return nil
					}
				}
				return fmt.Errorf("no follower lost its leader for the reason %q", test.want)
			})
			must(t, leader.Kill())
			awaitEnd(t, watcher)
		})
	}
}

func TestAWatcherHoldsNothingOfItsNodeAndIsReplaced(t *testing.T) {
	t.Parallel()
	n := labtest.Start(t, lab.Options{Direct: true, Nodes: 1, Replicas: 1}).Node("n0")
	first := watcherOf(t, n)
	must(t, syscall.Kill(first, syscall.SIGKILL))
	awaitEnd(t, first)

	second := watcherOf(t, n) // which was started with the ports and the store open
	eventually(t, func() error {
		files, _ := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", second))
		for _, file := range files {
			if target, _ := os.Readlink(file); strings.HasPrefix(target, "socket:") || strings.HasPrefix(target, n.DataDir) || target == n.LogFile {
				return fmt.Errorf("the watcher holds %s", target)
			}
		}
		return nil
	})
	must(t, n.Stop())
	if state, _ := processState(second); state != "" {
		t.Errorf("a node that was stopped left its watcher behind, in state %s", state)
	}
}
