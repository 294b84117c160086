package watcher

import (
	"encoding/json"
	"net"
	"net/netip"
	"os"
	"os/signal"
	"strconv"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

// name is what the child is called in a list of processes. It lacks the program's own
// name, so that whoever kills a node by that name does not kill the watcher too.
const name = "hf-watcher"

// The packet is repeated after gaps that double, since nothing acknowledges it.
const firstGap, lastGap = time.Millisecond, 64 * time.Millisecond

// Main returns at once, unless this process is a child that Start has started. Then it never returns.
func Main() {
	if len(os.Args) != 2 || os.Args[0] != name {
		return
	}
	// A service manager signals what is left of a service once its main process has ended, and a terminal signals the whole group.
	signal.Ignore(syscall.SIGTERM, syscall.SIGINT, syscall.SIGHUP, syscall.SIGQUIT)
	takeName()
	var orders atomic.Pointer[Orders]
	died, told := make(chan bool), make(chan struct{})
	go func() {
		followOrders(&orders, sync.OnceFunc(func() { close(told) }))
		died <- orphanedSoon(os.Args[1])
	}()
	go func() {
		if awaitLifeline() {
			died <- true
		}
	}()
	<-told // the parent may die before its first orders have been read
	if <-died && orders.Load() != nil {
		for gap := firstGap; gap <= lastGap; gap *= 2 {
			orders.Load().Send()
			time.Sleep(gap)
		}
		orders.Load().Send()
	}
	os.Exit(0)
}

// followOrders returns when the parent's end of the pipe is closed. It calls told then, and after each message.
func followOrders(latest *atomic.Pointer[Orders], told func()) {
	defer told()
	for input := json.NewDecoder(os.Stdin); ; {
		var o Orders
		if input.Decode(&o) != nil {
			return
		}
		latest.Store(&o)
		told()
	}
}

// orphanedSoon reports whether this process is about to get another parent. A closed pipe alone
// proves no death, and the kernel closes a process's files a moment before it gives its children away.
func orphanedSoon(parent string) bool {
	for range 1000 {
		if strconv.Itoa(os.Getppid()) != parent {
			return true
		}
		time.Sleep(time.Millisecond)
	}
	return false
}

// Send sends the packet once to each address, from a port of its own. Any copy may be lost, so it reports no failure.
func (o Orders) Send() {
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(o.From, 0)))
	if err != nil {
		return
	}
	defer socket.Close()
	_ = socket.SetWriteDeadline(time.Now().Add(lastGap))
	for _, to := range o.To {
		_, _ = socket.WriteToUDPAddrPort(o.Packet, to)
	}
}
