package clients

import (
	"bytes"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"maps"
	"net"
	"os"
	"os/exec"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
	"github.com/tarrow/holdfast/internal/resp"
)

// attack is what some connections each do, over and over, on a new connection
// whenever they finish or are cut off.
type attack struct {
	name        string
	connections int
	act         func(conn net.Conn)
}

func attacks(password string) []attack {
	auth := resp.AppendCommand(nil, "AUTH", password)
	megabyte := bytes.Repeat([]byte("x"), 1<<20)
	sendAndWait := func(parts ...[]byte) func(net.Conn) {
		return func(conn net.Conn) {
			for _, part := range parts {
				conn.Write(part)
			}
			io.Copy(io.Discard, conn)
		}
	}
	repeat := func(opening, part []byte) func(net.Conn) {
		return func(conn net.Conn) {
			for _, err := conn.Write(opening); err == nil; _, err = conn.Write(part) {
			}
		}
	}
	sevenValues := bytes.Repeat(fmt.Appendf(nil, "$%d\r\n%s\r\n", len(megabyte), megabyte), 7)
	return []attack{
		{"silent strangers", 3000, sendAndWait()},
		{"connect and leave", 4, func(net.Conn) {}},
		{"noise", 4, func(conn net.Conn) { io.Copy(conn, rand.Reader) }},
		{"overflowing lengths", 2, sendAndWait(auth, []byte("*1\r\n$9223372036854775807\r\n"))},
		{"endless argument", 2, repeat([]byte("*2147483647\r\n$536870912\r\n"), megabyte)},
		{"guessing passwords", 8, repeat(nil, resp.AppendCommand(nil, "AUTH", "guess"))},
		// Unchecked, each of these two would hold gigabytes.
		{"half-sent commands", 300, sendAndWait(auth, []byte("*9\r\n"), sevenValues)},
		{"never reading", 16, repeat(auth, resp.AppendCommand(nil, "GET", "large"))},
	}
}

// TestHostileClients turns every attack at once on a group's leader. Meanwhile
// an ordinary client of that node must get every answer right.
func TestHostileClients(t *testing.T) {
	labtest.FullOnly(t)
	if address, password, isAttacker := strings.Cut(os.Getenv(targetVariable), " "); isAttacker {
		attackAtOnce(t, address, password)
		return
	}
	t.Run("on all processors", func(t *testing.T) { testHostileClients(t, start(t)) })
	t.Run("on two", func(t *testing.T) { testHostileClients(t, start(t, "GOMAXPROCS=2")) })
}

func testHostileClients(t *testing.T, c *lab.Cluster) {
	victim, _, err := c.Leader(t.Context(), 0)
	must(t, err)
	ordinary := redis.NewClient(&redis.Options{Addr: victim.Client, Password: c.Password, MaxRetries: -1})
	defer ordinary.Close()
	must(t, ordinary.Set(t.Context(), "large", strings.Repeat("x", 1<<20), 0).Err())
	before := terms(t, c)

	ctx := startAttack(t, victim.Client, c.Password)
	var peak float64
	var count int64
	for ctx.Err() == nil {
		count++
		if got, err := ordinary.Incr(t.Context(), fmt.Sprint("n", count%8)).Result(); err != nil || got != (count+7)/8 {
			t.Fatalf("write %d gave %d, %v", count, got, err)
		}
		peak = max(peak, heapInUse(t, victim))
		time.Sleep(20 * time.Millisecond)
	}
	t.Logf("%d ordinary writes; the heap peaked at %.0f MiB", count, peak/(1<<20))
	// The gateway's budget is 256 MiB, and Go lets the heap grow to twice what is live.
	if peak > 1536<<20 {
		t.Errorf("the node's heap reached %.0f MiB", peak/(1<<20))
	}
	if after := terms(t, c); !maps.Equal(before, after) {
		t.Errorf("there was an election: the groups' terms went from %v to %v", before, after)
	}
}

// targetVariable holds an address and a password in the process that attacks.
const targetVariable = "HOLDFAST_ATTACK_TARGET"

// startAttack returns a context that ends with the attack. The attackers get a process of their own. In this one,
// the node's answers to the ordinary client would wait for up to a second behind their thousands of sockets.
func startAttack(t *testing.T, address, password string) context.Context {
	attackers := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^TestHostileClients$", "-test.v")
	attackers.Env = append(os.Environ(), targetVariable+"="+address+" "+password)
	ctx, ended := context.WithCancel(context.Background())
	go func() {
		defer ended()
		output, err := attackers.CombinedOutput()
		if t.Logf("the attackers printed:\n%s", output); err != nil {
			t.Errorf("the attackers ended with %v", err)
		} else if !bytes.Contains(output, []byte("--- PASS")) { // a test that is skipped or not found ends well too
			t.Error("the attackers did not run")
		}
	}()
	t.Cleanup(func() { <-ctx.Done() })
	return ctx
}

func attackAtOnce(t *testing.T, address, password string) {
	ctx, stop := context.WithTimeout(t.Context(), 10*time.Second)
	defer stop()
	var attackers sync.WaitGroup
	defer attackers.Wait()
	for _, a := range attacks(password) {
		var opened atomic.Int64
		for range a.connections {
			attackers.Go(func() { opened.Add(a.run(ctx, address)) })
		}
		t.Cleanup(func() {
			if t.Logf("%s: %d connections", a.name, opened.Load()); opened.Load() < int64(a.connections) {
				t.Errorf("%s did not get under way", a.name)
			}
		})
	}
}

// run returns how many connections it opened.
func (a attack) run(ctx context.Context, address string) (opened int64) {
	for lab.Sleep(ctx, time.Millisecond) {
		conn, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			continue
		}
		opened++
		// Closing by reset leaves no ports in TIME_WAIT for other tests to run out of.
		conn.(*net.TCPConn).SetLinger(0)
		release := context.AfterFunc(ctx, func() { conn.Close() })
		a.act(conn)
		release()
		conn.Close()
	}
	return opened
}

func terms(t *testing.T, c *lab.Cluster) map[int]uint64 {
	highest := map[int]uint64{}
	for _, replicas := range c.Survey(t.Context()) {
		for _, r := range replicas {
			highest[r.Group] = max(highest[r.Group], r.Term)
		}
	}
	return highest
}

var heapMetric = regexp.MustCompile(`(?m)^go_memstats_heap_inuse_bytes (\S+)$`)

func heapInUse(t *testing.T, n *lab.Node) float64 {
	page, err := n.Get(t.Context(), "/metrics")
	must(t, err)
	found := heapMetric.FindSubmatch(page)
	if found == nil {
		t.Fatal("/metrics does not give the heap's size")
	}
	size, err := strconv.ParseFloat(string(found[1]), 64)
	must(t, err)
	return size
}
