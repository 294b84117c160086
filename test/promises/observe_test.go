package promises

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"time"
)

const pollEvery = 100 * time.Millisecond

var web = http.Client{Timeout: time.Second}

type groupStatus struct {
	ID, Term int
	Role     string
	Voters   []string
}

// status returns what a node says of its replicas, or nothing if it does not answer.
func (c *cluster) status(node int) []groupStatus {
	response, err := web.Get("http://" + c.address(httpPort, node) + "/status")
	if err != nil {
		return nil
	}
	defer response.Body.Close()
	var body struct{ Groups []groupStatus }
	if json.NewDecoder(response.Body).Decode(&body) != nil {
		return nil
	}
	return body.Groups
}

func (c *cluster) ready(node int) bool {
	response, err := web.Get("http://" + c.address(httpPort, node) + "/readyz")
	if err != nil {
		return false
	}
	response.Body.Close()
	return response.StatusCode == http.StatusOK
}

// requireCounted fails a schedule that never reached the mechanism that it is meant to test.
func (c *cluster) requireCounted(metric string) {
	if c.counted(metric) == 0 {
		c.t.Errorf("the schedule did not raise %s", metric)
	}
}

// counted adds up a counter over all nodes.
func (c *cluster) counted(metric string) (total float64) {
	for _, node := range c.everyNode() {
		response, err := (&http.Client{Timeout: patience}).Get("http://" + c.address(httpPort, node) + "/metrics")
		c.must(err)
		text, err := io.ReadAll(response.Body)
		response.Body.Close()
		c.must(err)
		for line := range strings.Lines(string(text)) {
			if fields := strings.Fields(line); strings.HasPrefix(line, metric) {
				count, err := strconv.ParseFloat(fields[len(fields)-1], 64)
				c.must(err)
				total += count
			}
		}
	}
	c.t.Logf("%s is %v", metric, total)
	return total
}

// await has a limit far beyond any promise: it only keeps a stuck run from hanging.
func (c *cluster) await(what string, done func() bool) {
	c.t.Helper()
	limit := c.allow(40 * time.Second)
	for deadline := time.Now().Add(limit); !done(); time.Sleep(25 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.t.Fatalf("at %v, waited %v for %s; %v", c.now(), limit, what, c.run("doctor"))
		}
	}
}

func (c *cluster) awaitReady(nodes ...int) {
	c.t.Helper()
	for _, node := range nodes {
		c.await(name(node)+" to be ready", func() bool { return c.ready(node) })
	}
}

// claims returns, for each group, the leader with the highest term, and its voters with it first.
func (c *cluster) claims() [][]int {
	members, terms := make([][]int, c.groups), make([]int, c.groups)
	states := c.world().States
	for _, node := range c.everyNode() {
		if states[node] != up {
			continue
		}
		for _, group := range c.status(node) {
			if group.Role != "leader" || group.Term < terms[group.ID] {
				continue
			}
			terms[group.ID], members[group.ID] = group.Term, []int{node}
			for _, voter := range group.Voters {
				if other, _ := strconv.Atoi(voter[1:]); other != node {
					members[group.ID] = append(members[group.ID], other)
				}
			}
		}
	}
	return members
}

// members returns the voters of group 0, at which the faults aim. Its leader, if any, comes first.
func (c *cluster) members() []int {
	if members := c.claims()[0]; members != nil {
		return members
	}
	return slices.Clone(c.world().Voters[0])
}

func (c *cluster) learnVoters() {
	var voters [][]int
	c.await("every group to have a leader", func() bool {
		voters = c.claims()
		return !slices.ContainsFunc(voters, func(members []int) bool { return members == nil })
	})
	for _, members := range voters {
		slices.Sort(members)
	}
	c.change("voters known", func(w *world) { w.Voters = voters })
}

// watch records each node's roles, and the stalls and shifts of the machine, until the context ends.
func (c *cluster) watch(ctx context.Context, running *sync.WaitGroup) {
	repeat := func(gap time.Duration, step func()) {
		running.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(gap) {
				step()
			}
		})
	}
	for node := range maxNodes {
		waited := map[string]time.Duration{}
		repeat(pollEvery, func() { c.sight(node) })
		repeat(pollEvery, func() { c.measureRunQueue(node, waited) })
	}
	var wall wallWatch
	repeat(5*time.Millisecond, func() { c.measureWallClock(&wall) })
	last := c.now()
	repeat(5*time.Millisecond, func() {
		c.noteStall("the checker's timer", c.now()-last-5*time.Millisecond)
		last = c.now()
	})
	repeat(pollEvery, func() {
		if file, err := os.OpenFile(c.path("canary"), os.O_CREATE|os.O_WRONLY, 0o600); err == nil {
			start := c.now()
			file.WriteString("x")
			file.Sync()
			c.noteStall(diskStall, c.now()-start)
			file.Close()
		}
	})
}

func (c *cluster) sight(node int) {
	if c.world().States[node] == down {
		return
	}
	groups := c.status(node)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, group := range groups {
		if group.Role != "follower" {
			c.record.Sightings = append(c.record.Sightings, sighting{c.now(), node, group.ID, group.Term, group.Role})
		}
	}
}

// measureRunQueue asks Linux how long a node's threads were ready to run and were given no processor.
func (c *cluster) measureRunQueue(node int, waited map[string]time.Duration) {
	p := c.process(node)
	if p == nil {
		return
	}
	files, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/schedstat", p.Process.Pid))
	var worst time.Duration
	for _, file := range files {
		var ran, total time.Duration
		text, _ := os.ReadFile(file)
		if _, err := fmt.Sscan(string(text), &ran, &total); err == nil {
			if before, known := waited[file]; known {
				worst = max(worst, total-before)
			}
			waited[file] = total
		}
	}
	c.noteStall(name(node)+"'s wait for a processor", worst)
}

func (c *cluster) noteStall(what string, length time.Duration) {
	if length >= 20*time.Millisecond {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.record.Stalls = append(c.record.Stalls, stall{c.now(), length, what})
	}
}
