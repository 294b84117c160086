package node

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/watcher"
)

const (
	// ordersEvery is how soon the watcher learns of a new peer or address.
	ordersEvery = 250 * time.Millisecond
	// A watcher that has ended is replaced after a pause, which doubles each time up to the limit.
	firstWatcherPause, longestWatcherPause = time.Second, 10 * time.Minute
)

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
	ticks := time.Tick(ordersEvery)
	for err = w.Tell(*orders); err == nil; {
		select {
		case <-w.Ended():
			return errors.New("the watcher has ended")
		case <-ticks:
		}
		var latest watcher.Orders
		if err := n.ask(func() error { latest = n.watcherOrders(); return nil }); err != nil {
			return err
		}
		if latest.From != orders.From || !slices.Equal(latest.To, orders.To) {
			*orders, err = latest, w.Tell(latest)
		}
	}
	return err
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
