package pubsub

import (
	"maps"
	"slices"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/gateway/compat"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/resp"
)

// Any node serves any shard channel, but two cluster clients lose track of a subscription that is not at its slot's node in
// the map: see compat/shardowner.go. ioredis's is closed. node-redis's is told where the slot is, and moves the subscription.

// SlotMap is the one that the node gives its client. Nodes are named by their addresses.
type SlotMap struct {
	Table  *cluster.SlotTable
	Owners []string // by group
	Self   string
}

func (m SlotMap) owner(slot uint16) string { return m.Owners[m.Table.GroupOf(int(slot))] }

func (m SlotMap) isElsewhere(slot uint16) bool { return m.owner(slot) != m.Self }

// following returns how the client follows the map, if it has a reason to.
func (s *Subscriber) following() compat.Following {
	if s.shards == 0 {
		return compat.StaysAnywhere
	}
	client := s.host.Client()
	return client.FollowsSlotMap(client.Name, client.Protocol)
}

// listensElsewhere reports whether the client will subscribe to a slot's channels at another node, and so must be closed here.
func (s *Subscriber) listensElsewhere(slot uint16) bool {
	return s.following() == compat.MovesWhenClosed && s.host.Slots().isElsewhere(slot)
}

// slotHasLeft is asked before each delivery. It spares a subscription that was misplaced from the
// start, which lasts until the next check, so that a client whose map differs from this node's still gets messages.
func (s *Subscriber) slotHasLeft(l *listener) bool {
	return !l.misplaced && s.listensElsewhere(l.look.Slot)
}

// followSlotMap is the periodic check.
func (s *Subscriber) followSlotMap() {
	if s.following() == compat.MovesWhenTold {
		s.tellOfMoves(s.host.Slots())
	} else if slices.ContainsFunc(slices.Collect(maps.Keys(s.listeners)), s.listensElsewhere) {
		s.dismiss()
	}
}

// tellOfMoves names the owners of the channels that are elsewhere, with all their slots, which mends the client's map for
// later subscriptions too. The channels stay, since the client may be the plain one, which ignores this.
// Each is told of twice, because the library fails on a push that comes while it connects to that owner for another node's.
func (s *Subscriber) tellOfMoves(m SlotMap) {
	owners := map[string]bool{}
	for topic := range s.since {
		if topic.Kind() != kv.ShardChannel || !m.isElsewhere(topic.Slot()) || compat.IsNamespaces(topic) {
			continue
		}
		if twice, once := s.moved[topic]; !twice {
			s.moved[topic], owners[m.owner(topic.Slot())] = once, true
		}
	}
	var moves []any
	for _, owner := range slices.Sorted(maps.Keys(owners)) {
		moves = append(moves, []any{m.Self, owner, m.slotsOf(owner, s.attended).String()})
	}
	if len(moves) > 0 {
		push := resp.AppendInt(s.appendPush(nil, 2, "SMIGRATED"), s.host.Random()) // the client skips a number that any node has used
		s.host.Push(resp.AppendValue(push, moves))
	}
}

// slotsOf leaves out those of the channels by which socket.io counts its servers. One that moved would count at both nodes.
func (m SlotMap) slotsOf(owner string, attended []kv.Topic) *cluster.SlotSet {
	var slots, kept cluster.SlotSet
	for _, topic := range attended {
		kept.Add(int(topic.Slot()), int(topic.Slot()))
	}
	for _, r := range m.Table.Ranges() {
		for slot := r.First; slot <= r.Last && m.Owners[r.Group] == owner; slot++ {
			if !kept.Has(slot) {
				slots.Add(slot, slot)
			}
		}
	}
	return &slots
}

// noteReturn follows a subscription to a topic that the connection has. If the client was told of a move, it
// has been listening at another node, and must not get again what was published meanwhile.
func (s *Subscriber) noteReturn(topic kv.Topic, mark kv.Mark) {
	if _, told := s.moved[topic]; told && !s.host.Slots().isElsewhere(topic.Slot()) {
		s.since[topic] = mark
	}
	delete(s.moved, topic)
}
