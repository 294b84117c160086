package node

import (
	"context"
	"errors"
	"net/netip"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/watcher"
)

// A watcher that has ended is replaced after a pause, which doubles each time up to the limit.
const firstWatcherPause, longestWatcherPause = time.Second, 10 * time.Minute

// keepWatcher keeps a process beside this one that tells the other nodes if this one dies. When the
// node is closed it sends the notice itself, so that nobody waits for a node that has stopped.
func (n *Node) keepWatcher() {
	var orders watcher.Orders
	for pause := firstWatcherPause; n.running.Err() == nil; pause = min(2*pause, longestWatcherPause) {
		if err := n.runWatcher(&orders); n.running.Err() == nil {
			n.options.Logger.Warn("this node has no watcher, so if it dies its peers will wait out the timeout", "error", err, "next_try", pause)
		}
		select {
		case <-n.running.Done():
		case <-time.After(pause):
		}
	}
	<-n.loopDone
	orders.Send()
}

// runWatcher starts a watcher, and keeps its orders up to date until it ends or the node is closed.
func (n *Node) runWatcher(orders *watcher.Orders) error {
	w, err := watcher.Start()
	if err != nil {
		return err
	}
	defer w.Dismiss()
	defer context.AfterFunc(n.running, w.Dismiss)()
	for err = w.Tell(*orders); err == nil; {
		select {
		case <-w.Ended():
			return errors.New("the watcher has ended")
		case latest := <-n.network.orders:
			if latest.From != orders.From || !slices.Equal(latest.To, orders.To) {
				*orders, err = latest, w.Tell(latest)
			}
		}
	}
	return err
}

// ordersBasis changes whenever the watcher's orders may have.
type ordersBasis struct {
	topology       *Topology
	bound          netip.AddrPort
	meetings, uses uint64
}

// reviewOrders runs on the loop.
func (n *Node) reviewOrders() {
	w := &n.network
	basis := ordersBasis{w.reviewed, w.bound, n.core.Meetings(), w.book.uses}
	if basis == w.ordered {
		return
	}
	w.ordered = basis
	select {
	case <-w.orders:
	default:
	}
	w.orders <- n.watcherOrders()
}

func (n *Node) watcherOrders() watcher.Orders {
	packet, to := n.core.DeathNotice()
	orders := watcher.Orders{Packet: packet, From: n.network.bound.Addr()}
	for _, id := range to {
		if p := n.network.book.peer(id); p != nil && p.inUse.IsValid() {
			orders.To = append(orders.To, p.inUse)
		}
	}
	return orders
}
