package kv

import (
	"bytes"
	"math"
	"slices"

	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/kv/tree"
	"github.com/tarrow/holdfast/internal/level"
)

func init() {
	registerPaged(level.Fourth, []Spec{
		writes("lpush", -3, opening(openList, listPush(atHead, false))),
		writes("rpush", -3, opening(openList, listPush(atTail, false))),
		writes("lpushx", -3, opening(openList, listPush(atHead, true))),
		writes("rpushx", -3, opening(openList, listPush(atTail, true))),
		writes("lpop", -2, listPop(atHead)).only(Rewrites),
		writes("rpop", -2, listPop(atTail)).only(Rewrites),
		writes("lmpop", -4, listPopFirst).keysCountedAt(1).only(Rewrites),
		writes("lmove", 5, listMove).keysBetween(1, 2),
		writes("rpoplpush", 3, func(x *execution, args [][]byte) error {
			return x.moveElement(args[1], args[2], atTail, atHead)
		}).keysBetween(1, 2),
		writes("linsert", 5, listInsert),
		writes("lset", 4, opening(openList, listSet)),
		writes("lrem", 4, listRemove).only(Rewrites),
		writes("ltrim", 4, listSpan(listTrim)).only(Rewrites),
		reads("llen", 2, opening(openList, func(x *execution, l list, _ [][]byte) error { return x.integer(l.Len()) })),
		reads("lindex", 3, opening(openList, listIndex)),
		reads("lrange", 4, listSpan(func(x *execution, l list, span tree.Span) error { return x.listElements(l, span, ascending) })),
		reads("lpos", -3, listPositions),
	})
}

// list is a list while a command works on it. Its elements are the entries of its tree.
type list struct{ *tree.Tree }

// These name the ends of a list. Going backward begins at its tail.
const atHead, atTail = ascending, descending

func openList(x *execution, key []byte) (list, error) {
	t, err := x.openTree(keyspace.KindList, key, tree.AsInserted)
	return list{t}, err
}

func (l list) save() {
	l.Reclaim(nil)
	l.Save(keyspace.KindList)
}

func (l list) push(element []byte, atTail bool) {
	if atTail {
		l.Insert(l.Len(), element)
	} else {
		l.Insert(0, element)
	}
}

func listPush(end, onlyIfThere bool) func(*execution, list, [][]byte) error {
	return func(x *execution, l list, elements [][]byte) error {
		if onlyIfThere && l.Len() == 0 {
			return x.integer(0)
		}
		for _, element := range elements {
			l.push(element, end)
		}
		x.integer(l.Len())
		l.save()
		return nil
	}
}

func (x *execution) listElements(l list, span tree.Span, backward bool) error {
	x.arrayOf(span.Len())
	for element := range l.Entries(span, backward) {
		if !x.element(element) {
			return errReplySize
		}
	}
	return nil
}

func (x *execution) popElements(l list, count int64, end bool) error {
	span := endOf(l.All(), count, end)
	if err := x.listElements(l, span, end); err != nil || span.Len() == 0 {
		return err
	}
	l.Delete(span)
	l.save()
	return nil
}

// take removes the element at one end of a list that has some.
func (l list) take(end bool) []byte {
	span := endOf(l.All(), 1, end)
	element := l.At(span.From)
	l.Delete(span)
	return element
}

func listPop(end bool) handler {
	return func(x *execution, args [][]byte) (err error) {
		var count int64
		if len(args) > 3 {
			return errArity(args[0])
		} else if len(args) == 3 {
			if count, err = parseAtLeast(0, args[2], errNotPositive); err != nil {
				return err
			}
		}
		l, err := openList(x, args[1])
		switch {
		case err != nil:
			return err
		case l.Len() == 0 && len(args) == 3:
			return x.nullArray()
		case l.Len() == 0:
			return x.null()
		case len(args) == 3:
			return x.popElements(l, count, end)
		}
		x.bulk(l.take(end))
		l.save()
		return nil
	}
}

func listPopFirst(x *execution, args [][]byte) error {
	return popFirst(x, args, "left", "right", openList, func(l list, o popOptions) error { return x.popElements(l, o.count, o.backward) })
}

func listMove(x *execution, args [][]byte) error {
	for _, word := range args[3:] {
		if !is(word, "left") && !is(word, "right") {
			return errSyntax
		}
	}
	return x.moveElement(args[1], args[2], is(args[3], "right"), is(args[4], "right"))
}

func (x *execution) moveElement(source, destination []byte, fromEnd, toEnd bool) error {
	from, err := openList(x, source)
	if err != nil {
		return err
	} else if from.Len() == 0 {
		return x.null()
	}
	element, to := from.take(fromEnd), from
	if !bytes.Equal(source, destination) {
		from.save()
		if to, err = openList(x, destination); err != nil {
			return err
		}
	}
	to.push(element, toEnd)
	to.save()
	return x.bulk(element)
}

func listInsert(x *execution, args [][]byte) error {
	after := is(args[2], "after")
	if !after && !is(args[2], "before") {
		return errSyntax
	}
	l, err := openList(x, args[1])
	if err != nil {
		return err
	} else if l.Len() == 0 {
		return x.integer(0)
	}
	ranks := l.find(args[3], l.All(), ascending, 0, 1)
	if len(ranks) == 0 {
		return x.integer(-1)
	} else if after {
		ranks[0]++
	}
	l.Insert(ranks[0], args[4])
	x.integer(l.Len())
	l.save()
	return nil
}

// find returns where element is, passing over the first few matches. A count of zero means all.
func (l list) find(element []byte, span tree.Span, backward bool, skip, count int64) (ranks []int64) {
	for rank := range l.RanksOf(element, span, backward) {
		if skip--; skip >= 0 {
			continue
		}
		if ranks = append(ranks, rank); int64(len(ranks)) == count {
			break
		}
	}
	return ranks
}

// spanAt returns the span of one index, which is empty if the list has no such element.
func (l list) spanAt(text []byte) (tree.Span, error) {
	index, err := parseAnyInteger(text)
	return indexRange{index, index}.within(l.Len()), err
}

func listIndex(x *execution, l list, args [][]byte) error {
	switch span, err := l.spanAt(args[0]); {
	case err != nil && l.Len() > 0:
		return err
	case span.Len() == 0:
		return x.null()
	default:
		return x.bulk(l.At(span.From))
	}
}

func listSet(x *execution, l list, args [][]byte) error {
	span, err := l.spanAt(args[0])
	switch {
	case l.Len() == 0:
		return errNoKey
	case err != nil:
		return err
	case span.Len() == 0:
		return replyError("ERR index out of range")
	}
	l.Delete(span)
	l.Insert(span.From, args[1])
	l.save()
	return x.status("OK")
}

func listRemove(x *execution, args [][]byte) error {
	count, err := parseAnyInteger(args[2])
	if err != nil {
		return err
	}
	l, err := openList(x, args[1])
	if err != nil {
		return err
	}
	ranks := l.find(args[3], l.All(), count < 0, 0, max(count, -count))
	if count >= 0 {
		slices.Reverse(ranks) // the highest goes first, so that the others stay as they are
	}
	for _, rank := range ranks {
		l.Delete(only(rank))
	}
	if len(ranks) > 0 {
		l.save()
	}
	return x.integer(int64(len(ranks)))
}

// listSpan makes a command that takes a key and two indexes.
func listSpan(answer func(*execution, list, tree.Span) error) handler {
	return func(x *execution, args [][]byte) error {
		indexes, err := parseIndexRange(args[2], args[3])
		if err != nil {
			return err
		}
		l, err := openList(x, args[1])
		if err != nil {
			return err
		}
		return answer(x, l, indexes.within(l.Len()))
	}
}

func listTrim(x *execution, l list, keep tree.Span) error {
	l.Keep(keep)
	l.Hurry()
	l.save()
	return x.status("OK")
}

// positionOptions are the options of LPOS. A count of -1 means that none was given.
type positionOptions struct{ rank, count, maxLength int64 }

func parsePositionOptions(args [][]byte) (o positionOptions, err error) {
	for o = (positionOptions{rank: 1, count: -1}); len(args) > 0 && err == nil; args = args[2:] {
		switch {
		case len(args) < 2:
			return o, errSyntax
		case is(args[0], "rank"):
			if o.rank, err = parseNegatable(args[1]); err == nil && o.rank == 0 {
				err = replyError("ERR RANK can't be zero: use 1 to start from the first match, 2 from the second ... or use negative to start from the end of the list")
			}
		case is(args[0], "count"):
			o.count, err = parseAtLeast(0, args[1], replyError("ERR COUNT can't be negative"))
		case is(args[0], "maxlen"):
			o.maxLength, err = parseAtLeast(0, args[1], replyError("ERR MAXLEN can't be negative"))
		default:
			err = errSyntax
		}
	}
	if o.maxLength == 0 {
		o.maxLength = math.MaxInt64
	}
	return o, err
}

func listPositions(x *execution, args [][]byte) error {
	o, err := parsePositionOptions(args[3:])
	if err != nil {
		return err
	}
	l, err := openList(x, args[1])
	if err != nil {
		return err
	}
	backward := o.rank < 0
	ranks := l.find(args[2], endOf(l.All(), o.maxLength, backward), backward, max(o.rank, -o.rank)-1, max(o.count, -o.count))
	if o.count >= 0 {
		x.arrayOf(int64(len(ranks)))
	} else if len(ranks) == 0 {
		return x.null()
	}
	for _, rank := range ranks {
		x.integer(rank)
	}
	return nil
}
