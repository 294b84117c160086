package kv

import (
	"encoding/binary"
	"slices"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/resp"
)

// Below the sixth level, the messages of a script or transaction are posted by its client's node, which may fail to. So at the fifth,
// the write leaves a notice of their topics in its group's outbox. The node renews the notice while it has messages
// left, and then removes it. The leader ages all notices in rounds, and takes over those that nobody has renewed:
// it has their subscribers closed. Only rounds count, so no clock matters, and nothing ages while the group is down.
// See core/notices.go. A group that has been raised leaves no more notices, but still settles those that it has.

const (
	// OverdueAge is the round after its last renewal in which a notice is taken over.
	OverdueAge = 4
	// One round takes over this many notices at most, or bytes of them.
	maxTakenOver, maxTakenOverBytes = 4096, 1 << 20

	// Clients cannot send these commands.
	settleName     = "settle" // then a Settlement
	ageNoticesName = "agenotices"

	noticeSize = 8 + 2 + 8 + 2

	errNoticesLeft replyError = "TRYAGAIN the messages of some scripts or transactions are still under way"
)

var (
	settleSpec     = writes(settleName, 2, settle)
	ageNoticesSpec = writes(ageNoticesName, 1, ageNotices)
)

// Notice names one in a group's outbox. Its Number is zero for a write that left none.
type Notice struct {
	Number uint64
	slot   uint16 // the write's
	held   tenure
}

// Group returns the one whose outbox has the notice, in a cluster that was born with so many groups.
func (n Notice) Group(firstGroups int) cluster.GroupID {
	return n.held.start().Group(n.slot, firstGroups)
}

func (n Notice) encode() []byte {
	order := binary.BigEndian
	b := order.AppendUint16(order.AppendUint64(nil, n.Number), n.slot)
	return order.AppendUint16(order.AppendUint64(b, n.held.epoch), uint16(n.held.group))
}

func decodeNotice(b []byte) Notice {
	if len(b) != noticeSize {
		return Notice{}
	}
	order := binary.BigEndian
	return Notice{order.Uint64(b), order.Uint16(b[8:]), tenure{order.Uint64(b[10:]), cluster.GroupID(order.Uint16(b[18:]))}}
}

// leaveNotice follows a write that has published.
func (x *execution) leaveNotice() Notice {
	var topics Topics
	for items, _ := splitItems(nil, x.announced); len(items) >= 2; items = items[2:] {
		topics.Add(Topic(items[0]))
	}
	outbox := x.Notices()
	number := outbox.NextNumber()
	outbox.Put(number, topics.encode())
	outbox.Close()
	x.machine.mayHaveNotices = true
	return Notice{number, x.slot, tenureIn(x.machine.ownership, x.slot)}
}

// MayHaveNotices is false only if the outbox is empty.
func (m *Machine) MayHaveNotices() bool { return m.mayHaveNotices }

func (m *Machine) hasNotices() (bool, error) {
	if m.level < level.Fifth {
		return false, nil
	}
	count, err := keyspace.CountNotices(m.store)
	return count > 0, err
}

// Settlement is what a node has to say about some notices of one group. It may be applied any number of times.
type Settlement struct {
	// Done are to be removed, and Renewed kept.
	Done, Renewed []uint64
	// Lost has the topics of messages that will never be posted, and whose subscribers have yet to be closed.
	Lost Topics
	// LostAs, unless it is zero, is the notice that is to keep those. Its top bit must be set, so that no write has its number.
	LostAs uint64
}

func (s *Settlement) encode() []byte {
	list := appendItem(appendItem(nil, encodeNumbers(s.Done...)), encodeNumbers(s.Renewed...))
	return appendItem(appendItem(list, encodeNumbers(s.LostAs)), s.Lost.encode())
}

func decodeSettlement(b []byte) (s Settlement, ok bool) {
	items, ok := splitItems(nil, b)
	if !ok || len(items) != 4 || len(items[0])%8 != 0 || len(items[1])%8 != 0 || len(items[2]) != 8 {
		return s, false
	}
	s = Settlement{Done: decodeNumbers(items[0]), Renewed: decodeNumbers(items[1]), LostAs: binary.BigEndian.Uint64(items[2])}
	s.Lost.addEncoded(items[3])
	return s, true
}

func encodeNumbers(numbers ...uint64) (b []byte) {
	for _, number := range numbers {
		b = binary.BigEndian.AppendUint64(b, number)
	}
	return b
}

func decodeNumbers(b []byte) (numbers []uint64) {
	for number := range slices.Chunk(b, 8) {
		numbers = append(numbers, binary.BigEndian.Uint64(number))
	}
	return numbers
}

// Request returns the write that applies the Settlement. It must be sent to the notices' group.
func (s *Settlement) Request() Request {
	return outboxRequest(appendItem(appendItem(nil, settleName), s.encode()))
}

// Settlement undoes Settlement.Request.
func (r *Request) Settlement() (_ Settlement, is bool) {
	name, rest := cutItem(r.Body)
	if string(name) != settleName {
		return Settlement{}, false
	}
	encoded, _ := cutItem(rest)
	return decodeSettlement(encoded)
}

// AgeNotices returns the write that is a round of a group's outbox. Its reply is for TakenOver.
func AgeNotices() Request { return outboxRequest(appendItem(nil, ageNoticesName)) }

// TakenOver returns the notices that were overdue as Done, and their topics as Lost.
func TakenOver(reply []byte) (s Settlement) {
	if resp.Kind(reply[0]) == resp.Bulk {
		encoded, _ := bulkContents(reply)
		s, _ = decodeSettlement(encoded)
	}
	return s
}

// noticeCommand returns a command about notices, or nil if there is none of that name at the group's level.
func (x *execution) noticeCommand(name []byte) *Spec {
	for _, spec := range [...]*Spec{&settleSpec, &ageNoticesSpec} {
		if string(name) == spec.Name && x.machine.level >= level.Fifth {
			return spec
		}
	}
	return nil
}

func settle(x *execution, args [][]byte) error {
	s, ok := decodeSettlement(args[1])
	if !ok {
		return errMalformed
	}
	outbox := x.Notices()
	for _, number := range s.Renewed {
		outbox.Renew(number)
	}
	for _, number := range s.Done {
		outbox.Remove(number)
	}
	if s.LostAs != 0 {
		outbox.Put(s.LostAs, s.Lost.encode())
		x.machine.mayHaveNotices = true
	}
	outbox.Close()
	return x.status("OK")
}

// ageNotices renews those that it gives out, for the leader now answers for them as their node did.
func ageNotices(x *execution, _ [][]byte) error {
	var overdue Settlement
	outbox, bytes := x.Notices(), 0
	if m := x.machine; outbox.IsEmpty() {
		x.onSuccess = func() { m.mayHaveNotices = false } // a read that has failed also finds nothing
		return x.null()
	}
	outbox.Age(func(number uint64, age uint8) uint8 {
		if age+1 < OverdueAge || len(overdue.Done) == maxTakenOver || bytes >= maxTakenOverBytes {
			return min(age+1, OverdueAge)
		}
		topics := outbox.Contents(number)
		overdue.Lost.addEncoded(topics)
		overdue.Done, bytes = append(overdue.Done, number), bytes+len(topics)
		return 0
	})
	return x.bulk(overdue.encode())
}
