package compat

import (
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/kv"
)

// ioredis and redis-py's cluster client connect again in silence, and then send the transaction of a WATCH
// that was lost with the old connection. A new program's transaction may be the same bytes, so a node suspects as few as
// it can: only a connection's first, of the same host, library and slot, if that connection was opened soon after the loss.

const (
	// reconnectWithin is twice ioredis's longest pause between tries.
	reconnectWithin = 10 * time.Second
	// replaceWithin takes its place after an orderly close, which comes from a proxy or from a program that has ended.
	replaceWithin = 2 * time.Second
	// noticeWithin is how much later than its client a node may learn of a loss.
	noticeWithin = time.Second
	maxOrphans   = 4096
)

// Orphans has the watches that a node's connections have left open. The zero value is ready.
type Orphans struct {
	list []orphan // oldest first
}

type orphan struct {
	kv.Watcher
	lost time.Duration
	// orderly says that the other side closed. That usually means no harm, so only one connection is suspected for it.
	orderly bool
}

func (o *Orphans) add(left orphan) {
	o.list = append(o.list[max(0, len(o.list)+1-maxOrphans):], left)
}

// claim reports whether a transaction, on a connection that was opened at some time, may be that of an orphan.
func (o *Orphans) claim(from kv.Watcher, opened time.Duration, onlyBroken bool) bool {
	place := slices.IndexFunc(o.list, func(left orphan) bool {
		after := opened - left.lost
		return left.Host == from.Host && left.Slot == from.Slot && !(onlyBroken && left.orderly) &&
			after >= -noticeWithin && (after <= replaceWithin || after <= reconnectWithin && !left.orderly)
	})
	if place >= 0 && o.list[place].orderly {
		o.list = slices.Delete(o.list, place, place+1)
	}
	return place >= 0
}
