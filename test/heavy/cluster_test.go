package heavy

import (
	"bufio"
	"context"
	"fmt"
	"maps"
	"net"
	"os"
	"regexp"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
	"github.com/tarrow/holdfast/internal/resp"
)

// Caches grow with the machine, so the nodes are given those of a machine of maxMemory.
const maxMemory, cacheMiB = 1e9, "192"

// trial is a cluster of three nodes under observation.
type trial struct {
	*lab.Cluster
	t      *testing.T
	leader *lab.Node // of group 0
	other  *lab.Node

	mu   sync.Mutex
	peak int // bytes resident, of any node in any incarnation
}

func start(t *testing.T, groups int) *trial {
	c := &trial{t: t, Cluster: labtest.Start(t, lab.Options{Nodes: 3, Groups: groups, Direct: true, Flags: []string{"--allow-flushall", "--cache-size", cacheMiB}})}
	var err error
	if c.leader, _, err = c.Leader(t.Context(), 0); err != nil {
		t.Fatal(err)
	}
	c.other = c.Nodes()[int(c.leader.ID)%3]
	var watcher sync.WaitGroup
	watcher.Go(func() {
		for lab.Sleep(t.Context(), 50*time.Millisecond) {
			c.checkMemory()
		}
	})
	t.Cleanup(func() {
		watcher.Wait()
		c.checkMemory()
		if t.Logf("peak memory: %d MB", c.peak/1e6); c.peak > maxMemory {
			t.Error("a node passed 1 GB")
		} else if c.peak == 0 && runtime.GOOS == "linux" {
			t.Error("no node's memory was measured")
		}
	})
	return c
}

var highWater = regexp.MustCompile(`VmHWM:\s+(\d+)`)

// checkMemory finds nothing on a system without /proc. It kills a node that is far
// over the limit, before that can hurt the machine.
func (c *trial) checkMemory() {
	for _, n := range c.Nodes() {
		status, _ := os.ReadFile(fmt.Sprintf("/proc/%d/status", n.PID()))
		if found := highWater.FindSubmatch(status); found != nil {
			kib, _ := strconv.Atoi(string(found[1]))
			c.mu.Lock()
			c.peak = max(c.peak, kib<<10)
			c.mu.Unlock()
			if kib<<10 > 4*maxMemory {
				_ = n.Kill()
			}
		}
	}
}

// terms returns each group's term. Every node has a replica of every group.
func (c *trial) terms() map[int]uint64 {
	replicas, err := lab.Replicas(c.t.Context(), c.leader.HTTP)
	if err != nil || len(replicas) != c.Config().Groups {
		c.t.Fatalf("%s reported the terms of %d groups: %v", c.leader.Name, len(replicas), err)
	}
	terms := map[int]uint64{}
	for _, replica := range replicas {
		terms[replica.Group] = replica.Term
	}
	return terms
}

var costlyCounter = regexp.MustCompile(`(?m)^holdfast_requests_costly_total\S* (\S+)$`)

// costlyRequests returns how many requests have had to wait for a permit at group 0's leader.
func (c *trial) costlyRequests() int {
	metrics, err := c.leader.Get(c.t.Context(), "/metrics")
	found := costlyCounter.FindSubmatch(metrics)
	if found == nil {
		c.t.Fatalf("%s did not report its costly requests: %v", c.leader.Name, err)
	}
	count, _ := strconv.ParseFloat(string(found[1]), 64)
	return int(count)
}

// bystanderKey is what the other client of observe writes.
func (c *trial) bystanderKey() string { return c.tag(0) + "bystander" }

// observe runs load while another client writes to group 0. It expects no election,
// and that none of those writes fails.
func (c *trial) observe(load func()) {
	before, bystander, key := c.terms(), c.dial(c.leader), c.bystanderKey()
	var waits []time.Duration
	var writer sync.WaitGroup
	got := tally{}
	ctx, stop := context.WithCancel(c.t.Context())
	writer.Go(func() {
		for more := true; more; more = lab.Sleep(ctx, 2*time.Millisecond) {
			began := time.Now()
			got.add(bystander.do("SET", key, "1"))
			waits = append(waits, time.Since(began))
		}
	})
	func() {
		defer writer.Wait()
		defer stop() // also if the load fails the test
		load()
	}()
	slices.Sort(waits)
	c.t.Logf("another client waited %v at p99 and %v at most",
		waits[len(waits)*99/100].Round(time.Millisecond), waits[len(waits)-1].Round(time.Millisecond))
	if got["served"] != len(waits) {
		c.t.Errorf("some of another client's small writes failed: %v", got)
	}
	if after := c.terms(); !maps.Equal(before, after) {
		c.t.Errorf("there was an election: the groups' terms went from %v to %v", before, after)
	}
}

// restart has a node replay its log, and catch up.
func (c *trial) restart(n *lab.Node) {
	c.checkMemory() // a process takes its peak with it
	_ = n.Kill()
	if err := n.Start(); err != nil {
		c.t.Fatal(err)
	}
	c.catchUp()
}

func (c *trial) catchUp() {
	if err := c.WaitCaughtUp(c.t.Context()); err != nil {
		c.t.Fatal(err)
	}
}

// tag returns a hash tag of a group.
func (c *trial) tag(group int) string {
	for i, slots := 0, c.Config().FirstSlots(); ; i++ {
		if tag := fmt.Sprintf("{%d}", i); int(slots.GroupOf(cluster.Slot([]byte(tag)))) == group {
			return tag
		}
	}
}

type client struct {
	net.Conn
	t       *testing.T
	replies *bufio.Reader
}

func (c *trial) dial(n *lab.Node) *client {
	conn, err := net.Dial("tcp", n.Client)
	if err != nil {
		c.t.Fatal(err)
	}
	c.t.Cleanup(func() { conn.Close() })
	k := &client{conn, c.t, bufio.NewReader(conn)}
	k.expect("OK", "AUTH", c.Password)
	return k
}

func (k *client) do(command ...string) resp.Reply { return k.pipeline(command)[0] }

// expect ends the test unless a command gets the given string or number.
func (k *client) expect(want any, command ...string) {
	k.t.Helper()
	if got := text(k.do(command...)); got != fmt.Sprint(want) {
		k.t.Fatalf("%.60q got %.100q, not %.100q", strings.Join(command, " "), got, fmt.Sprint(want))
	}
}

// text returns a reply's string, error or number.
func text(reply resp.Reply) string {
	if reply.Kind == resp.Integer {
		return strconv.FormatInt(reply.Int, 10)
	}
	return reply.Text
}

// pipeline returns a reply to each command: the zero Reply once the connection is lost.
func (k *client) pipeline(commands ...[]string) []resp.Reply {
	var encoded []byte
	for _, command := range commands {
		encoded = resp.AppendCommand(encoded, command...)
	}
	_ = k.SetDeadline(time.Now().Add(time.Minute))
	go k.Write(encoded)
	replies := make([]resp.Reply, len(commands))
	for i := range replies {
		replies[i], _ = resp.ReadReply(k.replies)
	}
	return replies
}

func (k *client) transaction(commands ...[]string) resp.Reply {
	return k.pipeline(slices.Concat([][]string{{"MULTI"}}, commands, [][]string{{"EXEC"}})...)[len(commands)+1]
}

func times(n int, command ...string) [][]string { return slices.Repeat([][]string{command}, n) }

// tally counts replies by the first word of an error, or as "served" or "lost".
type tally map[string]int

func (t tally) add(replies ...resp.Reply) tally {
	for _, reply := range replies {
		switch reply.Kind {
		case 0:
			t["lost"]++
		case resp.Error:
			t[strings.Fields(reply.Text)[0]]++
		default:
			t["served"]++
		}
	}
	return t
}

// expectOnly expects that some commands were served, and that the rest got the given errors.
func (t tally) expectOnly(test *testing.T, refusals ...string) {
	test.Helper()
	allowed := t["served"]
	for _, refusal := range refusals {
		allowed += t[refusal]
	}
	all := 0
	for _, count := range t {
		all += count
	}
	if test.Log(t); t["served"] == 0 || allowed != all {
		test.Errorf("some commands must be served, and the only errors allowed are %q", refusals)
	}
}
