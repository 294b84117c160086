package kv

import (
	"math"
	"slices"

	"github.com/tarrow/holdfast/internal/kv/tree"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/resp"
)

// defaultDeliveries is the COUNT of an XREADGROUP for new entries that gives none. Without it, a
// group that had fallen far behind would be too much work to read, and could never catch up.
const defaultDeliveries = 1000

func asksForHistory(id []byte) bool { return string(id) != ">" }

// withNewEntriesMarked puts ">" in the place of the greatest ID, which Redis takes for it.
func withNewEntriesMarked(ids [][]byte) [][]byte {
	ids = slices.Clone(ids)
	for i, text := range ids {
		if id, err := parseStreamID(text, 0); err == nil && id == lastPossibleID {
			ids[i] = []byte(">")
		}
	}
	return ids
}

func openGroupToRead(x *execution, key, name []byte) (*consumerGroup, error) {
	return openGroup(x, key, name, " in XREADGROUP with GROUP option")
}

func groupRead(x *execution, args [][]byte) error {
	r, err := parseStreamReading(args)
	if err != nil {
		return err
	}
	if x.machine.level >= level.Fifth && slices.ContainsFunc(r.ids, asksForHistory) {
		r.ids = withNewEntriesMarked(r.ids)
	}
	page := x.beginStreamPage(r.count > 0)
	for i, key := range r.keys {
		g, err := openGroupToRead(x, key, r.group)
		if err != nil {
			return err
		}
		fresh := g.stream.after(g.lastDelivered)
		if page.hasEnded || !asksForHistory(r.ids[i]) && fresh.Len() == 0 {
			continue
		}
		if !page.mayEnd {
			page.addWhole(key)
		}
		if consumer := g.see(r.consumer, x.Now); asksForHistory(r.ids[i]) {
			err = page.deliverAgain(key, g, consumer, r.ids[i], r.countOr(math.MaxInt64))
		} else {
			err = page.deliver(key, g, consumer, endOf(fresh, r.countOr(defaultDeliveries), ascending), r.noAck)
		}
		if err != nil {
			return err
		}
		g.stream.save()
	}
	switch {
	case page.sections > 0:
		return page.finish()
	case r.blocks:
		return unrecorded(resp.AppendNullArray(nil))
	}
	return x.nullArray()
}

func (p *streamPage) deliver(key []byte, g *consumerGroup, consumer uint64, entries tree.Span, noAck bool) error {
	x, progress := p.x, g.stream.progress()
	take := func(rank int64) {
		id := g.stream.idAt(nil, rank)
		if progress.advance(g, id); !noAck {
			g.assign(g.delivery(id), consumer, x.Now, 1)
		}
	}
	if p.mayEnd {
		err := p.add(key, entries, func(rank int64) error { return x.entries(g.stream, only(rank), ascending) }, take)
		g.put()
		return err
	}
	for rank := entries.From; rank < entries.To; rank++ {
		take(rank)
	}
	g.put()
	return x.listEntries(g.stream, entries, ascending)
}

// deliverAgain lists a consumer's pending entries after an ID. One that has left the stream has a null for its fields.
func (p *streamPage) deliverAgain(key []byte, g *consumerGroup, consumer uint64, after []byte, count int64) error {
	if string(after) == "$" {
		return replyError("ERR The $ ID is meaningless in the context of XREADGROUP: you want to read the history of this consumer " +
			"by specifying a proper ID, or use the > ID to get new messages. The $ ID would just return an empty result set.")
	}
	from, err := parseStreamID(after, 0)
	x, s, prefix := p.x, g.stream, g.key(tagOwned, consumer)
	owned := endOf(s.rowsBetween(prefix, from.keyAfter(), lastPossibleID.keyAfter()), count, ascending)
	var d delivery
	var entry tree.Span
	find := func(rank int64) {
		d = g.delivery(s.idAt(prefix, rank))
		entry = s.entry(d.id)
	}
	take := func(int64) {
		if entry.Len() > 0 {
			g.assign(d, consumer, x.Now, d.count+1)
		}
	}
	if p.mayEnd && err == nil {
		return p.add(key, owned, func(rank int64) error { find(rank); return x.pendingEntry(s, d.id, entry) }, take)
	}
	x.arrayOf(owned.Len())
	for rank := owned.From; rank < owned.To && err == nil; rank++ {
		find(rank)
		take(rank)
		err = x.pendingEntry(s, d.id, entry)
	}
	return err
}

func (x *execution) pendingEntry(s *stream, id streamID, entry tree.Span) error {
	if entry.Len() > 0 {
		return x.entries(s, entry, ascending)
	}
	x.arrayOf(2)
	x.streamID(id)
	return x.nullArray()
}

// rowsBetween takes bounds as parseStreamBound gives them, for rows whose keys are a prefix and an ID.
func (s *stream) rowsBetween(prefix, from, to []byte) tree.Span {
	rank := func(bound []byte) int64 {
		id, beyond := cutStreamID(bound)
		if at, _ := s.lookUp(withID(prefix, id)); at.Len() > 0 && len(beyond) > 0 {
			return at.To
		}
		return s.Rank(withID(prefix, id))
	}
	return tree.Span{From: rank(from), To: rank(to)}
}

func acknowledgeAll(x *execution, s *stream, args [][]byte) error {
	g := s.group(args[0])
	if g == nil {
		return x.integer(0)
	}
	var count int64
	for _, text := range args[1:] {
		id, err := parseStreamID(text, 0)
		if err != nil {
			return err
		}
		if d := g.delivery(id); d.owner != 0 {
			g.acknowledge(d)
			count++
		}
	}
	s.saveRows()
	return x.integer(count)
}

// waitForGroup leaves the consumer out of the look, so that a group's consumers share one. A read of history never waits.
func waitForGroup(args [][]byte) (waiting, error) {
	r, err := parseStreamReading(args)
	blocks := r.blocks && !slices.ContainsFunc(withNewEntriesMarked(r.ids), asksForHistory)
	return waiting{blocks, r.timeout, groupWord, append(slices.Clip(r.keys), r.group)}, err
}

// lookAtGroup counts the entries that a group has yet to be given.
func lookAtGroup(x *execution, keys [][]byte, name []byte) error {
	return countElements(x, keys, func(x *execution, key []byte) (tree.Span, error) {
		g, err := openGroupToRead(x, key, name)
		if err != nil {
			return tree.Span{}, err
		}
		return g.stream.after(g.lastDelivered), nil
	})
}
