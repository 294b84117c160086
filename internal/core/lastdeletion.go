package core

import (
	"time"

	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/guard"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/level"
)

// Disks refuse deletions in order to keep the room for compacting. If that has freed nothing, only a deletion can. So a
// group that stays without room takes a trickle of them, each hardly larger than the sweeps that it takes in any case.
const (
	lastDeletionAfter = 5 * time.Second
	lastDeletionEvery = time.Second
)

func (l *leaderState) watchRoom() {
	g := l.group
	if !g.Writable() || !g.Guard.OutOfSpace(guard.NoDeletions) {
		l.lastDeletionAt = 0
	} else if l.lastDeletionAt == 0 {
		l.lastDeletionAt = g.core.node.Awake() + lastDeletionAfter
	}
}

// mayDeleteWithoutRoom wants a majority that lacks little. Otherwise the deletion would lie behind writes that a full
// follower refuses, and would leave its client in doubt and hold up the reads of its keys.
func (l *leaderState) mayDeleteWithoutRoom(write *kv.Request) bool {
	g := l.group
	members := g.Members()
	if g.level < level.Fifth || l.lastDeletionAt == 0 || g.core.node.Awake() < l.lastDeletionAt || !g.Writable() ||
		len(l.draft.routes) > 0 || write.Size() >= maxEntryBytes || !write.OnlyDeletesKeys() {
		return false
	}
	caughtUp := 0
	for _, id := range members.Voters {
		if id == g.core.config.Self || g.Leader.LacksLittle(id) && g.core.node.Peer(id).TwoWay() {
			caughtUp++
		}
	}
	return caughtUp >= members.Quorum()
}

func (l *leaderState) deleteWithoutRoom(route entry.Route, write *kv.Request) {
	g := l.group
	if g.isTooLate(route) {
		g.reply(route, entry.Expired, nil)
		return
	}
	g.markDirty()
	l.lastDeletionAt, l.draft.lastDeletion = g.core.node.Awake()+lastDeletionEvery, true
	l.draft.add(route, write)
	l.propose()
}
