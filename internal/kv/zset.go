package kv

import (
	"bytes"
	"iter"
	"math"
	"slices"

	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/kv/work"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/resp"
)

func init() {
	registerPaged(level.Fourth, []Spec{
		writes("zadd", -4, sortedAdd).reading(indexedMembers(2, 1)).seeking(keyspace.KindSortedSet, seekNewScores), // options shift the members
		writes("zincrby", 4, sortedAdd).reading(indexedMembers(3, 1)).seeking(keyspace.KindSortedSet, seekOldScores),
		writes("zrem", -3, opening(openSortedSet, sortedRemove)).only(Rewrites).reading(indexedMembers(2, 1)).seeking(keyspace.KindSortedSet, seekOldScores),
		reads("zcard", 2, opening(openSortedSet, func(x *execution, z *sortedSet, _ [][]byte) error { return x.integer(z.Len()) })),
		reads("zscore", 3, opening(openSortedSet, sortedScore)).reading(indexedMembers(2, 1)),
		reads("zmscore", -3, opening(openSortedSet, sortedScores)).reading(indexedMembers(2, 1)),
		reads("zrank", 3, opening(openSortedSet, sortedRank(ascending))).reading(indexedMembers(2, 1)).seeking(keyspace.KindSortedSet, seekOldScores),
		reads("zrevrank", 3, opening(openSortedSet, sortedRank(descending))).reading(indexedMembers(2, 1)).seeking(keyspace.KindSortedSet, seekOldScores),
		writes("zpopmin", -2, sortedPop(ascending)).only(Rewrites),
		writes("zpopmax", -2, sortedPop(descending)).only(Rewrites),
		writes("zmpop", -4, sortedPopFirst).keysCountedAt(1).only(Rewrites),
		reads("zrandmember", -2, sortedRandom),
		reads("zscan", -3, sortedScan),

		reads("zrange", -4, sortedRange(rangeOptions{open: true})),
		reads("zrevrange", -4, sortedRange(rangeOptions{backward: true})),
		reads("zrangebyscore", -4, sortedRange(rangeOptions{by: byScore})),
		reads("zrevrangebyscore", -4, sortedRange(rangeOptions{by: byScore, backward: true})),
		reads("zrangebylex", -4, sortedRange(rangeOptions{by: byMember})),
		reads("zrevrangebylex", -4, sortedRange(rangeOptions{by: byMember, backward: true})),
		writes("zrangestore", -5, sortedRangeStore).keysBetween(1, 2),
		reads("zcount", 4, sortedCount(byScore)),
		reads("zlexcount", 4, sortedCount(byMember)),
		writes("zremrangebyrank", 4, sortedRemoveRange(byRank)).only(Rewrites),
		writes("zremrangebyscore", 4, sortedRemoveRange(byScore)).only(Rewrites),
		writes("zremrangebylex", 4, sortedRemoveRange(byMember)).only(Rewrites),

		reads("zunion", -3, sortedCombine(union)).keysCountedAt(1),
		reads("zinter", -3, sortedCombine(intersection)).keysCountedAt(1),
		reads("zdiff", -3, sortedCombine(difference)).keysCountedAt(1),
		writes("zunionstore", -4, sortedCombineStore(union)).keysCountedAt(2),
		writes("zinterstore", -4, sortedCombineStore(intersection)).keysCountedAt(2),
		writes("zdiffstore", -4, sortedCombineStore(difference)).keysCountedAt(2),
		reads("zintercard", -3, sortedCountCommon).keysCountedAt(1),
	})
}

// These are values for a parameter named backward.
const ascending, descending = false, true

// addOptions are the options of ZADD.
type addOptions struct{ onlyNew, onlyOld, onlyGreater, onlyLess, countChanged, increment bool }

// take notes an option, and reports whether the word is one.
func (o *addOptions) take(word []byte) bool {
	var buffer [longestWord]byte
	switch string(lowerCase(&buffer, word)) {
	case "nx":
		o.onlyNew = true
	case "xx":
		o.onlyOld = true
	case "gt":
		o.onlyGreater = true
	case "lt":
		o.onlyLess = true
	case "ch":
		o.countChanged = true
	case "incr":
		o.increment = true
	default:
		return false
	}
	return true
}

func sortedAdd(x *execution, args [][]byte) error {
	o, pairs := addOptions{increment: string(args[0]) == "zincrby"}, args[2:]
	for len(pairs) > 0 && o.take(pairs[0]) {
		pairs = pairs[1:]
	}
	switch {
	case len(pairs) == 0 || len(pairs)%2 != 0:
		return errSyntax
	case o.onlyNew && o.onlyOld:
		return replyError("ERR XX and NX options at the same time are not compatible")
	case o.onlyNew && (o.onlyGreater || o.onlyLess) || o.onlyGreater && o.onlyLess:
		return replyError("ERR GT, LT, and/or NX options at the same time are not compatible")
	case o.increment && len(pairs) > 2:
		return replyError("ERR INCR option supports a single increment-element pair")
	}
	members := make([]scored, len(pairs)/2)
	for i := range members {
		score, err := x.parseScore(pairs[2*i], errNotFloat)
		if err != nil {
			return err
		}
		members[i] = scored{pairs[2*i+1], score}
	}
	return x.addScored(args[1], members, o)
}

func (x *execution) addScored(key []byte, members []scored, o addOptions) error {
	z, err := openSortedSet(x, key)
	if err != nil {
		return err
	}
	var added, moved int64
	var last scored
	taken := false
	for _, s := range members {
		old, found := z.scoreOf(s.member)
		if found && o.onlyNew || !found && o.onlyOld {
			continue
		}
		if found && o.increment {
			s.score += old
		}
		switch {
		case math.IsNaN(s.score):
			return replyError("ERR resulting score is not a number (NaN)")
		case !found:
			z.add(s)
			added++
		case o.onlyGreater && s.score <= old, o.onlyLess && s.score >= old:
			continue
		case s.score != old:
			z.move(scored{s.member, old}, s.score)
			moved++
		}
		last, taken = s, true
	}
	if added+moved > 0 {
		z.save()
	}
	switch {
	case o.increment:
		return x.scoreOrNull(last.score, taken)
	case o.countChanged:
		return x.integer(added + moved)
	}
	return x.integer(added)
}

func sortedRemove(x *execution, z *sortedSet, members [][]byte) error {
	var removed int64
	for _, member := range members {
		if score, found := z.scoreOf(member); found {
			z.remove(only(z.rankOf(scored{member, score})))
			removed++
		}
	}
	if removed > 0 {
		z.save()
	}
	return x.integer(removed)
}

func sortedScore(x *execution, z *sortedSet, members [][]byte) error {
	return x.scoreOrNull(z.scoreOf(members[0]))
}

func sortedScores(x *execution, z *sortedSet, members [][]byte) error {
	x.arrayOf(int64(len(members)))
	for _, member := range members {
		x.scoreOrNull(z.scoreOf(member))
	}
	return nil
}

func sortedRank(backward bool) func(*execution, *sortedSet, [][]byte) error {
	return func(x *execution, z *sortedSet, members [][]byte) error {
		score, found := z.scoreOf(members[0])
		if !found {
			return x.null()
		}
		rank := z.rankOf(scored{members[0], score})
		if backward {
			rank = z.Len() - 1 - rank
		}
		return x.integer(rank)
	}
}

// listing says how a reply lists members and their scores.
type listing uint8

const (
	withoutScores listing = iota
	withScores            // as pairs in RESP3, and flat in RESP2
	flatScores
	pairedScores
)

func (x *execution) listScored(count int64, members iter.Seq[scored], form listing) error {
	switch form {
	case withScores:
		x.reply = resp.AppendPairs(x.reply, int(count))
	case flatScores:
		x.arrayOf(2 * count)
	default:
		x.arrayOf(count)
	}
	for s := range members {
		switch form {
		case withScores:
			x.reply = resp.AppendPair(x.reply)
		case pairedScores:
			x.arrayOf(2)
		}
		if !x.element(s.member) {
			return errReplySize
		}
		if form != withoutScores {
			x.score(s.score)
		}
	}
	return nil
}

func (z *sortedSet) pop(count int64, backward bool, form listing) error {
	span := endOf(z.All(), count, backward)
	if err := z.x.listScored(span.Len(), z.within(span, backward), form); err != nil || span.Len() == 0 {
		return err
	}
	z.remove(span)
	z.save()
	return nil
}

func sortedPop(backward bool) handler {
	return func(x *execution, args [][]byte) (err error) {
		count, form := int64(1), flatScores
		if len(args) > 3 {
			return errSyntax
		} else if len(args) == 3 {
			if count, err = parseAtLeast(0, args[2], errNotPositive); err != nil {
				return err
			}
			form = withScores
		}
		z, err := openSortedSet(x, args[1])
		if err != nil {
			return err
		}
		return z.pop(count, backward, form)
	}
}

func sortedPopFirst(x *execution, args [][]byte) error {
	return popFirst(x, args, "min", "max", openSortedSet, func(z *sortedSet, o popOptions) error { return z.pop(o.count, o.backward, pairedScores) })
}

// parseDraw takes the arguments after the key of ZRANDMEMBER or HRANDFIELD: a count, and perhaps an option.
func parseDraw(args [][]byte, option string) (count int64, chosen bool, err error) {
	switch count, err = parseNegatable(args[0]); {
	case err != nil || len(args) == 1:
		return count, false, err
	case len(args) > 2 || !is(args[1], option):
		return 0, false, errSyntax
	case max(count, -count) > math.MaxInt64/2:
		return 0, false, replyError("ERR value is out of range")
	}
	return count, true, nil
}

func sortedRandom(x *execution, args [][]byte) (err error) {
	count, form := int64(1), withoutScores
	if len(args) > 2 {
		var scores bool
		if count, scores, err = parseDraw(args[2:], "withscores"); err != nil {
			return err
		} else if scores {
			form = withScores
		}
	}
	z, err := openSortedSet(x, args[1])
	if err != nil {
		return err
	}
	var drawn []scored
	for _, rank := range x.drawRanks(count, z.Len()) {
		drawn = append(drawn, decodeScored(z.At(rank)))
	}
	if len(args) == 2 {
		return x.firstOrNull(drawn)
	}
	return x.listScored(int64(len(drawn)), slices.Values(drawn), form)
}

// openForScan begins ZSCAN or SSCAN, whose cursor is the hash of the first member yet to be visited.
func openForScan[T sized](x *execution, args [][]byte, open func(*execution, []byte) (T, error)) (opened T, from uint32, o scanOptions, err error) {
	cursor, err := parseCursor(args[2])
	if err == nil {
		opened, err = open(x, args[1])
	}
	if err == nil && opened.Len() > 0 { // Redis answers for an absent key before it reads the options
		if o, err = parseScanOptions(args[3:], true); o.noValues {
			err = errSyntax
		}
	}
	return opened, uint32(min(cursor, math.MaxUint32)), o, err
}

// sortedScan returns a small set whole, as Redis does.
func sortedScan(x *execution, args [][]byte) error {
	z, cursor, o, err := openForScan(x, args, openSortedSet)
	if err != nil {
		return err
	}
	var items [][]byte
	visit := func(s scored) {
		if x.matchesName(o.pattern, s.member) && x.Meter.Charge(len(s.member)*work.PriceByteWritten) {
			items = append(items, bytes.Clone(s.member), bytes.Clone(x.formatScore(s.score)))
		}
	}
	if !z.indexed {
		for s := range z.each() {
			// The set may have been large when the cursor was given.
			if z.Charge(len(s.member) * work.PriceByteHashed); keyspace.Hash(s.member) >= cursor {
				visit(s)
			}
		}
		return x.page(0, items)
	}
	// A halt must not pass through the store's scan, so the rows are only copied there.
	var rows [][2][]byte
	cursor = z.Members().PageUnder(tagIndex, cursor, o.count, func(name, value []byte) {
		x.Meter.Charge((len(name) + len(value)) * (work.PriceByteWritten + work.PriceNameByte))
		rows = append(rows, [2][]byte{bytes.Clone(name), bytes.Clone(value)})
	})
	z.expectEveryRow()
	for _, row := range rows {
		if s := decodeRow(row[0], row[1]); !z.isStale(s) {
			visit(s)
		}
	}
	return x.page(uint64(cursor), items)
}
