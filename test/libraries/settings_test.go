package libraries

import (
	"context"
	"flag"
	"fmt"
	"os"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/google/uuid"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

var python = flag.String("python", "/usr/bin/python3", "the interpreter whose redis-py TestAdvisedSettings uses")

// counters is enough keys for every node in a zone's slot map to serve some.
const counters = 24

// raise takes each of a client's counters to the wanted value. It retries a failed call under the same ID for up to limit.
func raise(t *testing.T, client stockClient, call increment, want int64, limit time.Duration) error {
	began := time.Now()
	for i := range counters {
		id, key := uuid.Must(uuid.NewV7()).String(), fmt.Sprintf("%s:%s:%d", client.library, client.mode, i)
		for {
			ctx, cancel := context.WithTimeout(t.Context(), 4*time.Second)
			got, err := call(ctx, id, key)
			cancel()
			if err == nil && got == want {
				break
			}
			if err == nil || time.Since(began) > limit {
				return fmt.Errorf("%s is %d, want %d: %v", key, got, want, err)
			}
			time.Sleep(50 * time.Millisecond)
		}
	}
	return nil
}

// drill connects every client to two nodes. Each call of step has those of some modes raise their counters.
func drill(t *testing.T, c *lab.Cluster, first, second *lab.Node) (step func(what string, limit time.Duration, modes ...string)) {
	clients, counts := map[stockClient]increment{}, map[string]int64{}
	for _, client := range stockClients() {
		clients[client] = client.connect(t, c, []string{first.Client, second.Client})
	}
	return func(what string, limit time.Duration, modes ...string) {
		var all sync.WaitGroup
		defer all.Wait()
		for _, mode := range modes {
			counts[mode]++
			for client, call := range clients {
				if want, began := counts[mode], time.Now(); client.mode == mode {
					all.Go(func() {
						if err := raise(t, client, call, want, limit); err != nil {
							t.Errorf("%v %s: %v", client, what, err)
						}
						t.Logf("%v %s: %.1f s", client, what, time.Since(began).Seconds())
					})
				}
			}
		}
	}
}

// With the settings of docs/clients.md, every client survives being idle and its node's restart, and counts each
// increment once. A cluster client also leaves a node that is dead or frozen. With -v the test prints how long that took.
func TestAdvisedSettings(t *testing.T) {
	labtest.FullOnly(t)
	for name, fault := range map[string]struct{ do, undo func(*lab.Node) error }{
		"killed": {(*lab.Node).Kill, (*lab.Node).Start}, "frozen": {(*lab.Node).Pause, (*lab.Node).Resume},
	} {
		t.Run(name, func(t *testing.T) {
			c := labtest.Start(t, lab.Options{Nodes: 6, Groups: 4, Direct: true})
			victim, neighbour := c.Nodes()[0], c.Nodes()[3]
			step := drill(t, c, victim, neighbour)
			step("at first", patience, "plain", "cluster")
			time.Sleep(8 * time.Second) // over twice the clients' timeouts
			step("after being idle", 0, "plain", "cluster")
			must(t, fault.do(victim))
			step("without the node", patience/4, "cluster")
			must(t, fault.undo(victim))
			step("once the node is back", patience, "plain", "cluster")
		})
	}
}

// Every line of code in the page's settings is one that TestAdvisedSettings runs.
func TestThePageGivesTheSettingsThatAreTested(t *testing.T) {
	read := func(name string) string {
		text, err := os.ReadFile(name)
		must(t, err)
		return string(text)
	}
	tested := read("test/libraries/stock_test.go") + read("test/libraries/testdata/settings.cjs") + read("test/libraries/testdata/settings.py")
	_, section, _ := strings.Cut(read("docs/clients.md"), "\n## Settings for each client\n")
	section, _, _ = strings.Cut(section, "\n## ")
	blocks := regexp.MustCompile("(?s)```(?:go|js|python)\n(.*?)```").FindAllStringSubmatch(section, -1)
	if len(blocks) == 0 {
		t.Fatal("docs/clients.md gives no settings")
	}
	for _, block := range blocks {
		for line := range strings.Lines(block[1]) {
			if !strings.Contains(tested, strings.TrimSpace(line)) {
				t.Errorf("no test runs %q", line)
			}
		}
	}
}
