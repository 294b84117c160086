package session

import (
	"strconv"
	"strings"
)

// ioredis's cluster client subscribes to a shard channel at each new owner of its slot, and never unsubscribes at the
// former one. So the former owner closes the connection, after which the client fetches the map and subscribes anew.
// Redis pushes sunsubscribe instead, but ioredis does nothing about that unless it happens to see the map change.

// followsSlotMap reports whether this is one of that client's connections for shard channels, from version 5.11 on.
// An older one may come back to the same node with the same channels, so closing it would only lose messages.
func (s *Session) followsSlotMap() bool {
	if s.shards == 0 || !strings.HasPrefix(s.name, "ioredis-cluster(ssubscriber)") {
		return false
	}
	first, rest, _ := strings.Cut(s.libraryVersion, ".")
	second, _, _ := strings.Cut(rest, ".")
	major, _ := strconv.Atoi(first) // zero if it is no number
	minor, _ := strconv.Atoi(second)
	return major > 5 || major == 5 && minor >= 11
}

// listensElsewhere reports whether the client will subscribe to a slot's channels at another node.
func (s *Session) listensElsewhere(slot uint16) bool {
	if !s.followsSlotMap() {
		return false
	}
	view := s.host.Cluster()
	return !view.Owns[view.Slots.GroupOf(int(slot))]
}

func (s *Session) hasSlotElsewhere() bool {
	for slot := range s.listeners {
		if s.listensElsewhere(slot) {
			return true
		}
	}
	return false
}

// slotHasLeft is asked before each delivery. It spares a subscription that was misplaced from the
// start, which lasts until the next check, so that a client whose map differs from this node's still gets messages.
func (s *Session) slotHasLeft(l *listener) bool {
	return !l.misplaced && s.listensElsewhere(l.call.Request.Slot)
}
