package clients

import (
	"bufio"
	"context"
	"crypto/rand"
	"fmt"
	"maps"
	"net"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/procfs"
	"github.com/redis/go-redis/v9"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
	"github.com/tarrow/holdfast/internal/resp"
)

const (
	largeClients = 400
	largeKeys    = 32
)

// largeLoad is what each of many connections sends, over and over.
type largeLoad struct {
	name     string
	pipeline int
	write    bool
	pause    time.Duration // before each reply is read
}

// TestManyClientsOfLargeValues checks that 400 connections of 1 MiB values leave every
// node under 1 GB, cause no election, and cost a client of small values no error.
func TestManyClientsOfLargeValues(t *testing.T) {
	labtest.FullOnly(t)
	random := make([]byte, 1<<20)
	rand.Read(random)
	value := string(random)
	for _, load := range []largeLoad{
		{name: "writes", pipeline: 1, write: true},
		{name: "pipelined writes", pipeline: 8, write: true},
		{name: "reads", pipeline: 1},
		{name: "pipelined reads", pipeline: largeKeys},
		{name: "slow readers", pipeline: largeKeys, pause: 500 * time.Millisecond},
	} {
		t.Run(load.name, func(t *testing.T) {
			c := labtest.Start(t, lab.Options{Nodes: 3, Groups: 6, Direct: true})
			origin := c.Nodes()[0]
			ordinary := redis.NewClient(&redis.Options{Addr: origin.Client, Password: c.Password, MaxRetries: -1})
			defer ordinary.Close()
			for key := range largeKeys {
				must(t, ordinary.Set(t.Context(), strconv.Itoa(key), value, 0).Err())
			}
			before := terms(t, c)
			ctx, stop := context.WithTimeout(t.Context(), 8*time.Second)
			defer stop()
			var small sync.WaitGroup
			small.Go(func() { writeSmallValues(ctx, t, ordinary) })
			outcomes := load.run(ctx, origin.Client, c.Password, value)
			small.Wait()

			if t.Logf("replies: %v", outcomes); outcomes["right"] == 0 || outcomes["wrong"] > 0 {
				t.Error("some large commands must succeed, and none may get a wrong reply")
			}
			for _, n := range c.Nodes() {
				checkPeakMemory(t, n)
			}
			if after := terms(t, c); !maps.Equal(before, after) {
				t.Errorf("there was an election: the groups' terms went from %v to %v", before, after)
			}
		})
	}
}

func writeSmallValues(ctx context.Context, t *testing.T, client *redis.Client) {
	var waits []time.Duration
	failures := map[string]int{}
	for lab.Sleep(ctx, 10*time.Millisecond) {
		began := time.Now()
		if err := client.Set(t.Context(), fmt.Sprint("small", len(waits)), "v", 0).Err(); err != nil {
			failures[err.Error()]++
		}
		waits = append(waits, time.Since(began))
	}
	slices.Sort(waits)
	t.Logf("%d small writes: median %v, longest %v", len(waits), waits[len(waits)/2], waits[len(waits)-1])
	if len(failures) > 0 {
		t.Errorf("small writes failed: %v", failures)
	}
}

func checkPeakMemory(t *testing.T, n *lab.Node) {
	if labtest.Racing() {
		return // the race detector multiplies a node's memory
	}
	process, err := procfs.NewProc(n.PID())
	if err != nil {
		t.Logf("%s's memory cannot be measured here: %v", n.Name, err)
		return
	}
	status, err := process.NewStatus()
	must(t, err)
	if t.Logf("%s peaked at %d MiB", n.Name, status.VmHWM>>20); status.VmHWM > 1e9 {
		t.Errorf("%s took over 1 GB", n.Name)
	}
}

// run counts the replies as right, wrong, or by an error's first word.
func (l largeLoad) run(ctx context.Context, address, password, value string) (outcomes map[string]int) {
	commands, want := make([][]byte, largeKeys), value
	for key := range commands {
		if commands[key] = resp.AppendCommand(nil, "GET", strconv.Itoa(key)); l.write {
			commands[key], want = resp.AppendCommand(nil, "SET", strconv.Itoa(key), value), "OK"
		}
	}
	var mu sync.Mutex
	var clients sync.WaitGroup
	outcomes = map[string]int{}
	count := func(outcome string) {
		mu.Lock()
		defer mu.Unlock()
		outcomes[outcome]++
	}
	for first := range largeClients {
		own := slices.Concat(commands, commands)[first%largeKeys:][:l.pipeline]
		clients.Go(func() {
			if err := l.repeat(ctx, address, password, own, want, count); err != nil && ctx.Err() == nil {
				count("closed")
			}
		})
	}
	clients.Wait()
	return outcomes
}

func (l largeLoad) repeat(ctx context.Context, address, password string, commands [][]byte, want string, count func(string)) error {
	conn, err := net.Dial("tcp", address)
	if err != nil {
		return err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	replies := bufio.NewReader(conn)
	conn.Write(resp.AppendCommand(nil, "AUTH", password)) // a failure to write shows in the next read
	_, err = resp.ReadReply(replies)
	for err == nil {
		for _, command := range commands {
			conn.Write(command)
		}
		for range commands {
			lab.Sleep(ctx, l.pause)
			reply, err := resp.ReadReply(replies)
			switch {
			case err != nil:
				return err
			case reply.Kind == resp.Error:
				count(strings.Fields(reply.Text)[0])
			case reply.Text == want:
				count("right")
			default:
				count("wrong")
			}
		}
	}
	return err
}
