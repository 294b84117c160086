package node

import (
	"bytes"
	"log/slog"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/link"
)

// pausingClock has two right clocks, in a process that is paused just before it reads the wall.
type pausingClock struct{ next, paused atomic.Int64 }

func (c *pausingClock) Monotonic() time.Duration {
	return SystemClock().Monotonic() + time.Duration(c.paused.Load())
}

func (c *pausingClock) Wall() time.Time {
	return time.Now().Add(time.Duration(c.paused.Add(c.next.Swap(0))))
}

func optionsAlone(t *testing.T, clock Clock) Options {
	const file = `
groups = 1
replicas = 1
[[node]]
name = "a1"
zone = "a"
peer = "127.0.0.1:7001"
client = "127.0.0.1:7002"
http = "127.0.0.1:7003"
`
	o := Options{
		ClusterFile: filepath.Join(t.TempDir(), "cluster.toml"), Name: "a1", DataDir: t.TempDir(), SealDir: t.TempDir(),
		Keys: link.Keys{Current: link.Key{1}}, ListenPeer: "127.0.0.1:0", Clock: clock, Logger: slog.New(slog.DiscardHandler),
	}
	if err := os.WriteFile(o.ClusterFile, []byte(file), 0o600); err != nil {
		t.Fatal(err)
	}
	return o
}

func startAlone(t *testing.T, clock Clock) *Node {
	o := optionsAlone(t, clock)
	if err := Init(o); err != nil {
		t.Fatal(err)
	}
	n, err := Start(o)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { n.Close() })
	return n
}

func TestAPauseBetweenTheTwoClocksIsNotCountedTwice(t *testing.T) {
	var clock pausingClock
	n := startAlone(t, &clock)
	expect := func(command, want string) {
		request, _ := kv.Prepare(bytes.Fields([]byte(command)))
		replies := make(chan string, 1)
		n.Submit(&Call{Request: request, Done: func(reply []byte) { replies <- string(reply) }})
		if got := <-replies; got != want {
			t.Fatalf("%s gave %q, want %q", command, got, want)
		}
	}
	expect("SET x 1 EX 1500", "+OK\r\n")
	clock.next.Store(int64(1000 * time.Second))
	for clock.paused.Load() == 0 {
		time.Sleep(time.Millisecond)
	}
	expect("EXISTS x", ":1\r\n")
}
