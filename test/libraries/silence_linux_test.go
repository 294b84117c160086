package libraries

import (
	"io"
	"maps"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/redis/go-redis/v9"
	"golang.org/x/sys/unix"

	"github.com/tarrow/holdfast/internal/lab"
	"github.com/tarrow/holdfast/internal/lab/labtest"
)

// A1355 and A1356. A library that goes only by its last slot map has nowhere to go when the one node in that map fails.
func TestClusterClientsFindANodeThatTheMapLeftOut(t *testing.T) {
	labtest.FullOnly(t)
	t.Run("a spare", func(t *testing.T) {
		c := labtest.Start(t, lab.Options{Nodes: 3, Groups: 4, Direct: true, ReplaceAfter: time.Hour})
		voter := c.Nodes()[0]
		spare, err := c.AddNode(voter.Zone)
		must(t, err)
		must(t, spare.WaitReady(t.Context()))
		step := drill(t, c, voter, spare)
		step("at first", patience, "cluster")
		must(t, voter.Pause())
		step("without the voter", patience/4, "cluster")
	})
	t.Run("a node that was restarting", func(t *testing.T) {
		c := labtest.Start(t, lab.Options{Nodes: 6, Groups: 4, Direct: true})
		first, second := c.Nodes()[0], c.Nodes()[3]
		step := drill(t, c, first, second)
		step("at first", patience, "cluster")
		must(t, first.Stop())
		step("without the first", patience/4, "cluster")
		must(t, first.Start())
		must(t, c.WaitReady(t.Context()))
		must(t, c.WaitCaughtUp(t.Context()))
		must(t, second.Pause())
		step("without the second", patience/4, "cluster")
	})
}

// mortalProxy passes connections on to a node. After die, those that it has drop every packet, as a dead machine's do.
func mortalProxy(t *testing.T, node string) (address string, die func()) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	var deaths []func()
	var mu sync.Mutex
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			far, err := net.Dial("tcp", node)
			if err != nil {
				_ = near.Close()
				continue
			}
			go func() { _, _ = io.Copy(near, far) }()
			go func() { _, _ = io.Copy(far, near) }()
			mu.Lock()
			deaths = append(deaths, func() { _ = far.Close(); dropEverything(t, near.(*net.TCPConn)) })
			mu.Unlock()
		}
	}()
	return listener.Addr().String(), func() {
		mu.Lock()
		defer mu.Unlock()
		for _, death := range deaths {
			death()
		}
	}
}

// dropEverything keeps even the kernel from answering a probe, or sending one.
func dropEverything(t *testing.T, conn *net.TCPConn) {
	t.Cleanup(func() { _ = conn.Close() })
	must(t, conn.SetKeepAlive(false))
	raw, err := conn.SyscallConn()
	must(t, err)
	must(t, raw.Control(func(fd uintptr) {
		err = unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}})
	}))
	must(t, err)
}

// A1357. A subscriber sends nothing by itself, so only its settings can make it notice, and connect again.
func TestSubscribersNoticeADeadMachine(t *testing.T) {
	labtest.FullOnly(t)
	c := labtest.Start(t, lab.Options{Nodes: 3, Groups: 1, Direct: true})
	publisher := redis.NewClient(&redis.Options{Addr: c.Nodes()[1].Client, Password: c.Password})
	defer publisher.Close()
	address, die := mortalProxy(t, c.Nodes()[0].Client)
	subscribers := map[string]increment{}
	for _, client := range stockClients() {
		if client.mode == "plain" {
			subscribers[client.library] = stockClient{client.library, "subscriber"}.connect(t, c, []string{address})
		}
	}
	awaitMessage := func(number int64) {
		waiting := maps.Clone(subscribers)
		for began := time.Now(); len(waiting) > 0; time.Sleep(100 * time.Millisecond) {
			if time.Since(began) > patience {
				t.Fatalf("%v have not heard message %d", slices.Sorted(maps.Keys(waiting)), number)
			}
			_ = publisher.Publish(t.Context(), "news", number) // it is sent again in any case
			maps.DeleteFunc(waiting, func(library string, lastHeard increment) bool {
				last, err := lastHeard(t.Context(), "", "")
				if must(t, err); last == number {
					t.Logf("%s heard message %d after %.1f s", library, number, time.Since(began).Seconds())
				}
				return last == number
			})
		}
	}
	awaitMessage(1)
	die()
	awaitMessage(2)
}
