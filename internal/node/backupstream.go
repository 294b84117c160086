package node

import (
	"context"
	"io"
	"sync"
	"time"
)

// sharedPacer lets backups that run at once take turns.
type sharedPacer struct {
	mu sync.Mutex
	backupPacer
}

// pacedBackup passes a backup on at the rate that its node allows.
type pacedBackup struct {
	ctx  context.Context
	node *Node
	to   io.Writer
}

func (b *pacedBackup) Write(data []byte) (written int, err error) {
	for written < len(data) {
		size, wait, err := b.node.reserveForBackup(len(data) - written)
		if err != nil {
			return written, err
		}
		select {
		case <-time.After(wait):
		case <-b.ctx.Done():
			return written, b.ctx.Err()
		}
		n, err := b.to.Write(data[written:][:size])
		if written += n; err != nil {
			return written, err
		}
	}
	return written, nil
}

// reserveForBackup returns how many of the wanted bytes may leave next, and after what wait.
func (n *Node) reserveForBackup(wanted int) (size int, wait time.Duration, err error) {
	p, clock := &n.backups, n.options.Clock
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.reviewDue(clock.Monotonic()) {
		c, err := n.contention()
		if err != nil {
			return 0, 0, err
		}
		p.review(clock.Monotonic(), c)
	}
	size = min(wanted, p.pieceBytes())
	return size, p.reserve(clock.Monotonic(), size), nil
}

func (n *Node) contention() (contention, error) {
	var c contention
	err := n.ask(func() error {
		for _, link := range n.core.Links() {
			c.linkQueue, c.linksFull = max(c.linkQueue, link.RecentQueue), c.linksFull || link.Out.Full
		}
		c.diskStall = n.core.Disk.Stall()
		c.syncs, c.syncTime = n.store.Syncs()
		return nil
	})
	if err != nil {
		return contention{}, err
	}
	return c, nil
}
