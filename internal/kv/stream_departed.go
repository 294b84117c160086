package kv

import (
	"bytes"
	"slices"
	"sort"

	"github.com/tarrow/holdfast/internal/kv/tree"
	"github.com/tarrow/holdfast/internal/kv/work"
	"github.com/tarrow/holdfast/internal/level"
)

// A consumer's pending entries may lie among those of others in too many runs for one command to delete. From the fifth
// level on, DELCONSUMER deletes what it can, and lists the consumer in the stream's header as departed. Its other rows of
// tagOwned and tagPending then count for nothing, and the sweep deletes them. No consumer's number is used twice.

// departure names a consumer that has been deleted, and may still have rows.
type departure struct{ group, consumer uint64 }

const (
	// DELCONSUMER begins no further run once the meter has got so far. To write the pages takes more than to read them.
	deletingUntil = work.Max / 4
	// Each visit of the sweep spends so much.
	sweptDeliveriesWork = 1 << 20
	// To pass so many rows takes about as long as each departed consumer adds to a search.
	walkedPerDeparture = 512
)

// dismiss deletes the deliveries of a consumer, now or later, and counts them.
func (g *consumerGroup) dismiss(x *execution, consumer uint64) (count int64) {
	owned := g.stream.rowsUnder(g.key(tagOwned, consumer))
	mayStop := x.machine.level >= level.Fifth && owned.Len() > tree.ManyEntries // which keeps the list short
	if !g.forgetSome(consumer, owned, func() bool { return mayStop && x.Meter.Spent() >= deletingUntil }) {
		g.stream.departed = append(g.stream.departed, departure{g.number, consumer})
	}
	return owned.Len()
}

// forgetSome deletes at least one run of a consumer's deliveries, and reports whether none is left.
func (g *consumerGroup) forgetSome(consumer uint64, owned tree.Span, enough func() bool) (all bool) {
	forgotten := g.forgetOwned(consumer, owned, enough)
	g.stream.deleteRows(endOf(owned, forgotten, ascending))
	return forgotten == owned.Len()
}

// forgetOwned deletes the deliveries that the first of some rows of a consumer name, a whole run of neighbours at a time,
// and counts them. The ranks of those rows hold meanwhile, since tagPending sorts after tagOwned.
func (g *consumerGroup) forgetOwned(consumer uint64, owned tree.Span, enough func() bool) (forgotten int64) {
	if owned.Len() == 0 {
		return 0
	}
	deliveryOf := func(rank int64) tree.Span {
		at, _ := g.stream.lookUp(withID(g.key(tagPending), g.stream.idAt(g.key(tagOwned, consumer), rank)))
		tree.Expect(at.Len() > 0)
		return at
	}
	run := deliveryOf(owned.From)
	if owned.Len() > 1 {
		run.To = deliveryOf(owned.To - 1).To
	}
	if run.Len() == owned.Len() {
		g.stream.deleteRows(run)
		return run.Len()
	}
	half := owned.Len() / 2
	if forgotten = g.forgetOwned(consumer, endOf(owned, half, ascending), enough); forgotten < half || enough() {
		return forgotten
	}
	return half + g.forgetOwned(consumer, tree.Span{From: owned.From + half, To: owned.To}, enough)
}

// sweepDeparted is for a save that is there only to free space.
func (s *stream) sweepDeparted(meter *Meter) {
	stopAt := meter.Spent() + sweptDeliveriesWork
	enough := func() bool { return meter.Spent() >= stopAt }
	for len(s.departed) > 0 && !enough() {
		g, consumer := consumerGroup{stream: s, number: s.departed[0].group}, s.departed[0].consumer
		if g.forgetSome(consumer, s.rowsUnder(g.key(tagOwned, consumer)), enough) {
			s.departed = s.departed[1:]
		}
	}
}

func (g *consumerGroup) hasDeparted(consumer uint64) bool {
	g.stream.Charge(len(g.stream.departed) * work.PriceFieldCompared)
	return slices.Contains(g.stream.departed, departure{g.number, consumer})
}

// countPending takes all the group's rows of tagPending.
func (g *consumerGroup) countPending(rows tree.Span) int64 {
	count := rows.Len()
	for _, d := range g.stream.departed {
		if d.group == g.number {
			count -= g.countRows(tagOwned, d.consumer)
		}
	}
	return count
}

// withoutDeparted takes the deliveries to departed consumers off one end of some rows, which are of tagPending or of tagOwned.
func (g *consumerGroup) withoutDeparted(rows tree.Span, backward bool) tree.Span {
	if len(g.stream.departed) == 0 {
		return rows
	}
	prefix, left := g.key(tagPending), rows.Len()
	walked := endOf(rows, int64(len(g.stream.departed))*walkedPerDeparture, backward)
	for row := range g.stream.Entries(walked, backward) {
		rest, isDelivery := bytes.CutPrefix(row, prefix)
		if !isDelivery {
			break
		}
		if _, rest = cutStreamID(rest); !g.hasDeparted(cutNumber(&rest)) {
			break
		}
		left--
	}
	if left == rows.Len()-walked.Len() {
		left -= g.countDepartedAtEnd(endOf(rows, left, !backward), backward)
	}
	return endOf(rows, left, !backward)
}

// countDepartedAtEnd takes rows of tagPending, and searches by halving. Some are all departed if
// the departed consumers have as many rows of tagOwned between the first ID and the last.
func (g *consumerGroup) countDepartedAtEnd(rows tree.Span, backward bool) int64 {
	s, prefix := g.stream, g.key(tagPending)
	return int64(sort.Search(int(rows.Len()), func(i int) bool {
		some := endOf(rows, int64(i)+1, backward)
		from, to, live := s.idAt(prefix, some.From).append(nil), s.idAt(prefix, some.To-1).keyAfter(), some.Len()
		for _, d := range s.departed {
			if d.group == g.number {
				live -= s.rowsBetween(g.key(tagOwned, d.consumer), from, to).Len()
			}
		}
		return live > 0
	}))
}
