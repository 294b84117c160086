package kv

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/tarrow/holdfast/internal/kv/tree"
)

// These tags follow a group's number in the keys of its rows.
const (
	tagConsumer = 'c' // name: number, time last seen
	tagName     = 'n' // consumer's number: name
	tagOwned    = 'o' // consumer's number, ID: nothing
	tagPending  = 'p' // ID: consumer's number, time of delivery, deliveries
)

// unknownCount stands for a count of entries that deletions have made impossible to know.
const unknownCount = -1

// consumerGroup is one of a stream's groups while a command works on it.
type consumerGroup struct {
	stream        *stream
	name          []byte
	number        uint64
	lastDelivered streamID
	entriesRead   int64 // or unknownCount
}

// group returns nil if there is none of that name.
func (s *stream) group(name []byte) *consumerGroup {
	at, value := s.lookUp(withName(rowsKey(0), name))
	if at.Len() == 0 {
		return nil
	}
	last, value := cutStreamID(value)
	return &consumerGroup{stream: s, name: name, lastDelivered: last, number: cutNumber(&value), entriesRead: int64(cutNumber(&value))}
}

// openGroup takes the words that end its error for a missing key or group.
func openGroup(x *execution, key, name []byte, context string) (*consumerGroup, error) {
	s, err := openStream(x, key)
	if err != nil {
		return nil, err
	} else if g := s.group(name); g != nil {
		return g, nil
	}
	return nil, replyError(fmt.Sprintf("NOGROUP No such key '%s' or consumer group '%s'%s", forError(key), forError(name), context))
}

func errNoGroup(key, name []byte) error {
	return replyError(fmt.Sprintf("NOGROUP No such consumer group '%s' for key name '%s'", forError(name), forError(key)))
}

// forError shortens a name for an error. It ends at any zero byte, as it does in Redis.
func forError(name []byte) []byte {
	name, _, _ = bytes.Cut(name[:min(len(name), MaxKey)], zeroByte)
	return name
}

func (g *consumerGroup) put() {
	g.stream.putRow(withName(rowsKey(0), g.name), withNumbers(g.lastDelivered.append(nil), g.number, uint64(g.entriesRead)))
}

func (g *consumerGroup) key(tag byte, numbers ...uint64) []byte {
	return withNumbers(append(rowsKey(g.number), tag), numbers...)
}

// consumer returns the number 0 if there is none of that name.
func (g *consumerGroup) consumer(name []byte) (number uint64, seen int64) {
	if at, value := g.stream.lookUp(withName(g.key(tagConsumer), name)); at.Len() > 0 {
		return cutNumber(&value), int64(cutNumber(&value))
	}
	return 0, 0
}

// see notes that a consumer is active, and creates it if need be.
func (g *consumerGroup) see(name []byte, now int64) (number uint64) {
	if number, _ = g.consumer(name); number == 0 {
		number = g.stream.newNumber()
		g.stream.putRow(g.key(tagName, number), name)
	}
	g.stream.putRow(withName(g.key(tagConsumer), name), withNumbers(nil, number, uint64(now)))
	return number
}

func (g *consumerGroup) nameOf(consumer uint64) []byte {
	at, name := g.stream.lookUp(g.key(tagName, consumer))
	tree.Expect(at.Len() > 0)
	return name
}

// delivery is an entry that a consumer has been given, and has not acknowledged.
type delivery struct {
	id        streamID
	owner     uint64 // 0 if the entry is not pending
	at, count int64
	// former is the departed consumer that still has rows for an entry which is not pending, or 0.
	former uint64
}

func (d delivery) idle(now int64) int64 { return max(0, now-d.at) }

func (g *consumerGroup) delivery(id streamID) delivery {
	if at, value := g.stream.lookUp(withID(g.key(tagPending), id)); at.Len() > 0 {
		owner := cutNumber(&value)
		if g.hasDeparted(owner) {
			return delivery{id: id, former: owner}
		}
		return delivery{id: id, owner: owner, at: int64(cutNumber(&value)), count: int64(cutNumber(&value))}
	}
	return delivery{id: id}
}

// assign puts a delivery in the place of old.
func (g *consumerGroup) assign(old delivery, owner uint64, at, count int64) {
	if old.owner != owner {
		g.disown(old)
		g.stream.putRow(withID(g.key(tagOwned, owner), old.id), nil)
	}
	g.stream.putRow(withID(g.key(tagPending), old.id), withNumbers(nil, owner, uint64(at), uint64(count)))
}

func (g *consumerGroup) disown(d delivery) {
	if owner := cmp.Or(d.owner, d.former); owner != 0 {
		g.stream.deleteRow(withID(g.key(tagOwned, owner), d.id))
	}
}

func (g *consumerGroup) acknowledge(d delivery) {
	g.disown(d)
	g.stream.deleteRow(withID(g.key(tagPending), d.id))
}

// idAt returns the ID that follows a prefix in the row or entry of some rank.
func (s *stream) idAt(prefix []byte, rank int64) streamID {
	row := s.At(rank)
	tree.Expect(len(row) > len(prefix))
	id, _ := cutStreamID(row[len(prefix):])
	return id
}

// entry returns an empty span if no entry has the ID.
func (s *stream) entry(id streamID) tree.Span {
	return tree.Span{From: s.Rank(id.append(nil)), To: s.Rank(id.keyAfter())}
}

// firstID is 0-0 for a stream with no entries.
func (s *stream) firstID() streamID {
	if s.Len() == 0 {
		return streamID{}
	}
	return s.idAt(nil, 0)
}

// progress counts how far groups have read, by the rules of Redis, whose lag clients expect.
type progress struct {
	*stream
	first streamID
}

func (s *stream) progress() progress { return progress{s, s.firstID()} }

// hasGapFrom reports whether XDEL may have left a gap at or after an ID.
func (p progress) hasGapFrom(id streamID) bool {
	return p.Len() > 0 && p.lastDeleted != streamID{} && !p.first.isAfter(p.lastDeleted) && !id.isAfter(p.lastDeleted)
}

// addedUpTo counts the entries that were ever added up to an ID, or returns unknownCount.
func (p progress) addedUpTo(id streamID) int64 {
	switch added := int64(p.added); {
	case added == 0:
		return 0
	case id.isAfter(p.last):
	case p.Len() == 0 || id == p.last:
		return added
	case p.hasGapFrom(p.first):
	case p.first.isAfter(id):
		return added - p.Len()
	case p.first == id:
		return added - p.Len() + 1
	}
	return unknownCount
}

// advance moves a group on to the next entry, which has the given ID.
func (p progress) advance(g *consumerGroup, id streamID) {
	if g.lastDelivered = id; g.entriesRead != unknownCount && !p.hasGapFrom(id) {
		g.entriesRead++
	} else {
		g.entriesRead = p.addedUpTo(id)
	}
}

func (p progress) lag(g *consumerGroup) (lag int64, known bool) {
	read := g.entriesRead
	if p.added == 0 || read == unknownCount || p.hasGapFrom(g.lastDelivered) {
		read = p.addedUpTo(g.lastDelivered)
	}
	return int64(p.added) - read, read != unknownCount
}
