package kv

import (
	"math"
	"strconv"

	"github.com/tarrow/holdfast/internal/kv/tree"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/resp"
)

// pendingQuery is the arguments of the long form of XPENDING.
type pendingQuery struct {
	minIdle, count int64
	from, to       []byte
	consumer       [][]byte // one, or none for all
}

func parsePendingQuery(args [][]byte) (q pendingQuery, err error) {
	if len(args) < 3 || len(args) > 6 {
		return q, errSyntax
	}
	if is(args[0], "idle") {
		if q.minIdle, err = parseAnyInteger(args[1]); err != nil {
			return q, err
		} else if args = args[2:]; len(args) < 3 {
			return q, errSyntax
		}
	}
	if q.count, err = parseAnyInteger(args[2]); err == nil {
		q.from, err = parseStreamBound(args[0], false)
	}
	if err == nil {
		q.to, err = parseStreamBound(args[1], true)
	}
	q.consumer = args[3:min(4, len(args))]
	return q, err
}

func listPending(x *execution, args [][]byte) (err error) {
	var q pendingQuery
	if len(args) > 3 {
		if q, err = parsePendingQuery(args[3:]); err != nil {
			return err
		}
	}
	g, err := openGroup(x, args[1], args[2], "")
	if err != nil {
		return err
	} else if len(args) == 3 {
		return x.summarizePending(g)
	}
	isPage := x.allowPage(level.Sixth)
	found := q.search(x, g, isPage)
	list := func(i int64) {
		x.arrayOf(4)
		x.streamID(found[i].id)
		x.bulk(g.nameOf(found[i].owner))
		x.integer(found[i].idle(x.Now))
		x.integer(found[i].count)
	}
	if isPage {
		x.listPage(int64(len(found)), list)
		return nil
	}
	x.arrayOf(int64(len(found)))
	for i := range int64(len(found)) {
		list(i)
	}
	return nil
}

// search ends a page early only once it has found something, since an empty one would say that there is nothing.
func (q pendingQuery) search(x *execution, g *consumerGroup, isPage bool) (found []delivery) {
	const searchCost = 8 // in rows that could be walked instead
	prefix, walks := g.key(tagPending), q.minIdle > 0 && x.machine.level >= level.Sixth
	isWanted := func(d delivery) bool { return d.idle(x.Now) >= q.minIdle }
	if len(q.consumer) > 0 {
		number, _ := g.consumer(q.consumer[0])
		isWanted = func(d delivery) bool { return d.owner == number && d.idle(x.Now) >= q.minIdle }
		if walks = walks && g.countRows(tagOwned, number)*searchCost > g.countRows(tagPending); !walks {
			prefix = g.key(tagOwned, number)
		}
	}
	for rows := g.stream.rowsBetween(prefix, q.from, q.to); int64(len(found)) < q.count; rows.From++ {
		if walks {
			rows = g.withoutUnwanted(rows, isWanted)
		}
		if rows = g.withoutDeparted(rows, ascending); rows.Len() == 0 {
			break
		}
		if d := g.delivery(g.stream.idAt(prefix, rows.From)); isWanted(d) {
			found = append(found, d)
		}
		if isPage && len(found) > 0 && x.Meter.Spent()-x.spentBefore > maxStreamPageWork/2 {
			break
		}
	}
	return found
}

// withoutUnwanted walks past the first of some rows of tagPending, and only so many that its caller can end a page in time.
func (g *consumerGroup) withoutUnwanted(rows tree.Span, isWanted func(delivery) bool) tree.Span {
	const longestWalk = 1024
	prefix := g.key(tagPending)
	for row := range g.stream.Entries(endOf(rows, longestWalk, ascending), ascending) {
		_, value := cutStreamID(row[len(prefix):])
		if isWanted(delivery{owner: cutNumber(&value), at: int64(cutNumber(&value))}) {
			break
		}
		rows.From++
	}
	return rows
}

func (x *execution) summarizePending(g *consumerGroup) error {
	s, prefix := g.stream, g.key(tagPending)
	pending := s.rowsUnder(prefix)
	count := g.countPending(pending)
	x.arrayOf(4)
	if x.integer(count); count == 0 {
		x.null()
		x.null()
		return x.nullArray()
	}
	pending = g.withoutDeparted(g.withoutDeparted(pending, ascending), descending)
	x.streamID(s.idAt(prefix, pending.From))
	x.streamID(s.idAt(prefix, pending.To-1))
	var owners [][][]byte
	for c := range g.consumers(x.machine.level) {
		if c.pending > 0 {
			owners = append(owners, [][]byte{c.name, strconv.AppendInt(nil, c.pending, 10)})
		}
	}
	x.arrayOf(int64(len(owners)))
	for _, owner := range owners {
		x.array(owner)
	}
	return nil
}

func (g *consumerGroup) countRows(tag byte, numbers ...uint64) int64 {
	return g.stream.rowsUnder(g.key(tag, numbers...)).Len()
}

// describing makes a subcommand of XINFO.
func describing(describe func(x *execution, s *stream, args [][]byte) error) handler {
	return func(x *execution, args [][]byte) error {
		s, err := openExistingStream(x, args[2], errNoKey)
		if err != nil {
			return err
		}
		return describe(x, s, args)
	}
}

// label adds a key of a map, whose value must follow.
func (x *execution) label(name string) *execution {
	x.bulk([]byte(name))
	return x
}

func (x *execution) integerOrNull(n int64, known bool) error {
	if known {
		return x.integer(n)
	}
	return x.null()
}

// listNamed adds an array with a map of some size for each name. The name comes first, and describe adds the rest.
func (x *execution) listNamed(names [][]byte, size int, describe func(name []byte)) error {
	x.arrayOf(int64(len(names)))
	for _, name := range names {
		x.reply = resp.AppendMap(x.reply, size)
		x.label("name").bulk(name)
		describe(name)
	}
	return nil
}

// listGroups is listNamed for a stream's groups.
func (x *execution) listGroups(s *stream, size int, describe func(*consumerGroup)) error {
	return x.listNamed(s.namesUnder(rowsKey(0)), size, func(name []byte) {
		g := s.group(name)
		tree.Expect(g != nil)
		describe(g)
	})
}

func describeConsumers(x *execution, s *stream, args [][]byte) error {
	g := s.group(args[3])
	if g == nil {
		return errNoGroup(args[2], args[3])
	}
	if x.machine.level >= level.Sixth {
		x.arrayOf(g.countRows(tagConsumer))
		for c := range g.consumers(x.machine.level) {
			x.describeConsumer(c)
		}
		return nil
	}
	return x.listNamed(s.namesUnder(g.key(tagConsumer)), 3, func(name []byte) {
		number, seen := g.consumer(name)
		x.label("pending").integer(g.countRows(tagOwned, number))
		x.label("idle").integer(max(0, x.Now-seen))
	})
}

func describeGroups(x *execution, s *stream, _ [][]byte) error {
	return x.listGroups(s, 6, func(g *consumerGroup) {
		x.label("consumers").integer(g.countRows(tagConsumer))
		x.label("pending").integer(g.countPending(s.rowsUnder(g.key(tagPending))))
		x.describeProgress(g)
	})
}

func (x *execution) describeProgress(g *consumerGroup) {
	x.label("last-delivered-id").streamID(g.lastDelivered)
	x.label("entries-read").integerOrNull(g.entriesRead, g.entriesRead != unknownCount)
	x.label("lag").integerOrNull(g.stream.progress().lag(g))
}

// parseFullCount returns how long each list in the reply to XINFO STREAM FULL may be.
func parseFullCount(args [][]byte) (int64, error) {
	const usual = 10
	switch options := args[3:]; {
	case len(options) == 0 || len(options) == 1 && is(options[0], "full"):
		return usual, nil
	case len(options) != 3 || !is(options[0], "full") || !is(options[1], "count"):
		return 0, errSubcommandSyntax(args)
	}
	count, err := parseAnyInteger(args[5])
	if count < 0 {
		count = usual
	} else if count == 0 {
		count = math.MaxInt64
	}
	return count, err
}

func describeStream(x *execution, s *stream, args [][]byte) error {
	count, err := parseFullCount(args)
	if err != nil {
		return err
	} else if len(args) > 3 {
		return x.describeStreamInFull(s, count)
	}
	x.describeHeader(s, 3)
	x.label("groups").integer(s.rowsUnder(rowsKey(0)).Len())
	if s.Len() == 0 {
		x.label("first-entry").null()
		return x.label("last-entry").null()
	}
	if err := x.label("first-entry").entries(s, only(0), ascending); err != nil {
		return err
	}
	return x.label("last-entry").entries(s, only(s.Len()-1), ascending)
}

// describeHeader begins a map that will have some more keys. The tree's stored parts stand in for Redis's radix tree.
func (x *execution) describeHeader(s *stream, more int) {
	x.reply = resp.AppendMap(x.reply, 7+more)
	x.label("length").integer(s.Len())
	x.label("radix-tree-keys").integer(s.Members().Len())
	x.label("radix-tree-nodes").integer(s.Members().Len() + 1)
	x.label("last-generated-id").streamID(s.last)
	x.label("max-deleted-entry-id").streamID(s.lastDeleted)
	x.label("entries-added").integer(int64(s.added))
	x.label("recorded-first-entry-id").streamID(s.firstID())
}

func (x *execution) describeStreamInFull(s *stream, count int64) error {
	x.describeHeader(s, 2)
	if err := x.label("entries").listEntries(s, tree.Span{To: min(count, s.Len())}, ascending); err != nil {
		return err
	}
	return x.label("groups").listGroups(s, 7, func(g *consumerGroup) {
		x.describeProgress(g)
		x.describeDeliveries(g, g.key(tagPending), count, true)
		x.label("consumers").listNamed(s.namesUnder(g.key(tagConsumer)), 4, func(name []byte) {
			number, seen := g.consumer(name)
			x.label("seen-time").integer(seen)
			x.describeDeliveries(g, g.key(tagOwned, number), count, false)
		})
	})
}

func (x *execution) describeDeliveries(g *consumerGroup, prefix []byte, count int64, withOwners bool) {
	rows := g.stream.rowsUnder(prefix)
	pending := rows.Len()
	if withOwners {
		pending = g.countPending(rows)
	}
	x.label("pel-count").integer(pending)
	count = min(count, pending)
	for x.label("pending").arrayOf(count); count > 0; count, rows.From = count-1, rows.From+1 {
		rows = g.withoutDeparted(rows, ascending)
		d := g.delivery(g.stream.idAt(prefix, rows.From))
		if withOwners {
			x.arrayOf(4)
			x.streamID(d.id)
			x.bulk(g.nameOf(d.owner))
		} else {
			x.arrayOf(3)
			x.streamID(d.id)
		}
		x.integer(d.at)
		x.integer(d.count)
	}
}
