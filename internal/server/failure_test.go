package server

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/link"
	"github.com/tarrow/holdfast/internal/node"
)

func check(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// failingNode is a node whose disk can be made to fail.
type failingNode struct {
	*node.Node
	client string
	broken atomic.Bool
	// ended waits for serve, and returns its result.
	ended func() error
}

func (n *failingNode) inject(op errorfs.Op) error {
	if n.broken.Load() && op.Kind.ReadOrWrite() == errorfs.OpIsWrite {
		return syscall.EIO
	}
	return nil
}

// serveThree runs one group on three nodes until the test ends.
func serveThree(t *testing.T) (nodes []*failingNode) {
	file := "groups = 1\nreplicas = 3\nelection_timeout = '1s'\n"
	for i := range 3 {
		addresses := freeAddresses(t)
		file += fmt.Sprintf("[[node]]\nname = 'n%d'\nzone = 'z%[1]d'\n", i) + fmt.Sprintf("peer = %q\nclient = %q\nhttp = %q\n", addresses...)
		nodes = append(nodes, &failingNode{client: addresses[1].(string)})
	}
	dir, keys := t.TempDir(), link.Keys{Current: link.GenerateKey()}
	keyFile, clusterFile := filepath.Join(dir, "key"), filepath.Join(dir, "cluster.toml")
	check(t, errors.Join(os.WriteFile(keyFile, keys.Marshal(), 0o600), os.WriteFile(clusterFile, []byte(file), 0o600)))
	for i, n := range nodes {
		n.start(t, Options{KeyFile: keyFile, Options: node.Options{
			ClusterFile: clusterFile, Name: fmt.Sprint("n", i), DataDir: t.TempDir(), SealDir: t.TempDir(), Keys: keys,
			FS: errorfs.Wrap(vfs.Default, errorfs.InjectorFunc(n.inject)), Logger: slog.New(slog.DiscardHandler),
		}})
	}
	return nodes
}

func (n *failingNode) start(t *testing.T, o Options) {
	a, err := loadAccess(t.Context(), o)
	check(t, errors.Join(err, node.Init(o.Options)))
	n.Node, err = node.Start(o.Options)
	check(t, err)
	ctx, stop := context.WithCancel(context.Background())
	served := make(chan error)
	go func() { served <- errors.Join(serve(ctx, o, a, n.Node), n.Close()) }()
	n.ended = sync.OnceValue(func() error { return <-served })
	t.Cleanup(func() {
		stop()
		_ = n.ended()
	})
}

// send returns a connection that has sent some commands, and the first byte of its replies.
func (n *failingNode) send(t *testing.T, commands string) (net.Conn, byte) {
	conn, err := net.Dial("tcp", n.client)
	if err != nil {
		return nil, 0
	}
	t.Cleanup(func() { conn.Close() })
	var first [1]byte
	_, _ = conn.Write([]byte(commands))
	_, _ = conn.Read(first[:])
	return conn, first[0]
}

// resigned reports whether the node has given up a lead for a reason.
func (n *failingNode) resigned(reason string) bool {
	return slices.ContainsFunc(n.LeaderEvents(), func(e core.LeaderEvent) bool { return e.Kind == "resigned" && e.Reason == reason })
}

func await(t *testing.T, what string, done func() bool) {
	t.Helper()
	for end := time.Now().Add(time.Minute); !done(); time.Sleep(10 * time.Millisecond) {
		if time.Now().After(end) {
			t.Fatal("waited in vain for " + what)
		}
	}
}

func TestAFailedNodeHandsOverWhileAClientHoldsItUp(t *testing.T) {
	nodes := serveThree(t)
	leader := nodes[0]
	await(t, "a large value to be stored", func() bool {
		_, reply := leader.send(t, fmt.Sprintf("*3\r\n$3\r\nSET\r\n$1\r\nk\r\n$%d\r\n%s\r\n", 1<<19, strings.Repeat("v", 1<<19)))
		return reply == '+'
	})
	await(t, "the first node to lead", func() bool {
		for _, n := range nodes[1:] {
			_ = n.MoveLeader(t.Context(), 0, 1)
		}
		_, reply := leader.send(t, "SET other 1\r\n")
		return reply == '+' && leader.MoveLeader(t.Context(), 0, 1) == nil
	})
	slow, _ := leader.send(t, strings.Repeat("GET k\r\n", 64)) // more than the sockets hold

	leader.broken.Store(true)
	_, _ = nodes[1].send(t, "SET other 2\r\n")
	await(t, "the failed node to hand over", func() bool { return leader.resigned("shutdown") })
	await(t, "the others to take a write", func() bool {
		_, reply := nodes[1].send(t, "SET other 3\r\n")
		return reply == '+'
	})
	slow.Close()
	if err := leader.ended(); !errors.Is(err, syscall.EIO) {
		t.Errorf("the node ended with %v", err)
	}
}
