package kv

import (
	"math"
	"math/bits"
	"slices"

	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/kv/tree"
	"github.com/tarrow/holdfast/internal/kv/work"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/resp"
)

// This file has what the kinds that are kept in a tree share: sorted sets, sets, lists and streams.

const (
	errDamaged     replyError = "ERR a part of this collection is missing from the store; delete the key, or restore it from a backup"
	errNotPositive replyError = "ERR value is out of range, must be positive"
	errKeyCount    replyError = "ERR numkeys should be greater than 0"
	errLimit       replyError = "ERR LIMIT can't be negative"
	errNoKey       replyError = "ERR no such key"
	errLeastNumber replyError = "ERR value is out of range, value must between -9223372036854775807 and 9223372036854775807"
)

// registerPaged is register for commands that use trees, or that do any amount of work for a few arguments. Any error undoes such a command's changes.
func registerPaged(since level.Level, family []Spec) {
	for i, spec := range family {
		family[i].run = guarded(spec.run)
	}
	register(since, family)
}

func guarded(run handler) handler {
	return func(x *execution, args [][]byte) error {
		x.readRangesAheadIfSlow()
		before := x.savepoint()
		x.Meter.Ration(len(args))
		scratch := tree.ScratchOf(x.View)
		inUse := scratch.Mark()
		x.isGuarded = true
		err := tree.Guard(func() error { return run(x, args) })
		x.isGuarded = false
		scratch.Release(inUse)
		if x.Meter.EndRation(); err != nil {
			before.undo()
		}
		switch {
		case err != tree.ErrHalted:
			return err
		case x.Meter.Stopped():
			return errTooMuchWork
		}
		return errDamaged
	}
}

// charge pays for work, or else ends a command of registerPaged.
func (x *execution) charge(work int) { tree.Expect(x.Meter.Charge(work)) }

func (x *execution) openTree(kind keyspace.Kind, key []byte, order tree.Order) (*tree.Tree, error) {
	r, err := x.loadAs(kind, key)
	if err != nil {
		return nil, err
	}
	return tree.Open(x.View, r, order), nil
}

// opening makes a command from a function that opens its first key, and one that is then given
// the arguments after that key.
func opening[T any](open func(*execution, []byte) (T, error), answer func(*execution, T, [][]byte) error) handler {
	return func(x *execution, args [][]byte) error {
		value, err := open(x, args[1])
		if err != nil {
			return err
		}
		return answer(x, value, args[2:])
	}
}

// keysBetween is for a command whose keys are the arguments from first to last.
func (s Spec) keysBetween(first, last int) Spec {
	s.FirstKey, s.LastKey = first, last
	s.Keys = func(args [][]byte) ([][]byte, int, error) { return args[first : last+1], 1, nil }
	return s
}

// keysCountedAt is for a command that says at one argument how many keys follow. Any argument
// before that is a key too. As in Redis, a bad count is an error only once the command runs, so it is taken for 1 here.
func (s Spec) keysCountedAt(i int) Spec {
	s.FirstKey, s.LastKey, s.Step, s.Movable = i-1, i-1, i-1, true
	s.Keys = func(args [][]byte) ([][]byte, int, error) {
		count, ok := parseInteger(args[i])
		if !ok || count < 1 || count >= int64(len(args)-i) {
			count = 1
		}
		return slices.Concat(args[1:i], args[i+1:][:count]), 1, nil
	}
	return s
}

func parseAtLeast(least int64, text []byte, otherwise error) (int64, error) {
	if n, ok := parseInteger(text); ok && n >= least {
		return n, nil
	}
	return 0, otherwise
}

func parseAnyInteger(text []byte) (int64, error) {
	return parseAtLeast(math.MinInt64, text, errNotInteger)
}

// parseNegatable takes any integer that can be negated.
func parseNegatable(text []byte) (int64, error) {
	n, err := parseAnyInteger(text)
	if n == math.MinInt64 {
		return 0, errLeastNumber
	}
	return n, err
}

// indexRange is a first and a last index, each of which counts from the end if it is negative.
type indexRange struct{ first, last int64 }

func parseIndexRange(first, last []byte) (r indexRange, err error) {
	if r.first, err = parseAnyInteger(first); err == nil {
		r.last, err = parseAnyInteger(last)
	}
	return r, err
}

func (r indexRange) within(length int64) tree.Span {
	if r.first < 0 {
		r.first = max(0, r.first+length)
	}
	if r.last < 0 {
		r.last += length
	}
	if r.first > r.last || r.first >= length {
		return tree.Span{}
	}
	return tree.Span{From: r.first, To: min(r.last, length-1) + 1}
}

// endOf returns the first count ranks of a span, or the last if backward is set.
func endOf(span tree.Span, count int64, backward bool) tree.Span {
	if count = min(count, span.Len()); backward {
		return tree.Span{From: span.To - count, To: span.To}
	}
	return tree.Span{From: span.From, To: span.From + count}
}

func only(rank int64) tree.Span { return tree.Span{From: rank, To: rank + 1} }

// around returns what a tree has before a span, and after it.
func around(t *tree.Tree, span tree.Span) []tree.Span {
	return []tree.Span{{To: span.From}, {From: span.To, To: t.Len()}}
}

// popOptions are the arguments of LMPOP and ZMPOP.
type popOptions struct {
	keys     [][]byte
	backward bool
	count    int64
}

// parsePop takes the words that name the start of a collection, and its end.
func parsePop(args [][]byte, start, end string) (o popOptions, err error) {
	count, err := parseAtLeast(1, args[1], errKeyCount)
	if err != nil {
		return o, err
	}
	if count >= int64(len(args)-2) {
		return o, errSyntax
	}
	o.keys, o.count, args = args[2:][:count], 1, args[2+count:]
	if o.backward = is(args[0], end); !o.backward && !is(args[0], start) {
		return o, errSyntax
	}
	if args = args[1:]; len(args) >= 2 && is(args[0], "count") {
		o.count, err = parseAtLeast(1, args[1], replyError("ERR count should be greater than 0"))
		args = args[2:]
	}
	if err == nil && len(args) > 0 {
		err = errSyntax
	}
	return o, err
}

type sized interface{ Len() int64 }

// popFirst runs LMPOP or ZMPOP, which pop from the first of their keys that is there.
func popFirst[T sized](x *execution, args [][]byte, start, end string, open func(*execution, []byte) (T, error), pop func(T, popOptions) error) error {
	o, err := parsePop(args, start, end)
	if err != nil {
		return err
	}
	return popFirstOf(x, o.keys, 2, open, func(opened T) error { return pop(opened, o) })
}

// popFirstOf replies with an array of some length, which has the first key that is there, and then what pop adds.
func popFirstOf[T sized](x *execution, keys [][]byte, length int64, open func(*execution, []byte) (T, error), pop func(T) error) error {
	for _, key := range keys {
		if opened, err := open(x, key); err != nil {
			return err
		} else if opened.Len() > 0 {
			x.arrayOf(length)
			x.bulk(key)
			return pop(opened)
		}
	}
	return x.nullArray()
}

func (x *execution) nullArray() error {
	x.reply = resp.AppendNullArray(x.reply)
	return nil
}

// arrayOf begins an array, whose elements must follow.
func (x *execution) arrayOf(count int64) { x.reply = resp.AppendArray(x.reply, int(count)) }

// element is bulk for a command of registerPaged. It reports whether the reply has room for more.
func (x *execution) element(value []byte) (room bool) {
	x.bulk(value)
	x.charge(0)
	return len(x.reply) <= MaxReply
}

// dice is SplitMix64. What it gives decides what SPOP does, so it can never change.
type dice uint64

// newDice gives the same on every replica for a command in the log, and differs for each command.
func (x *execution) newDice() *dice {
	d := dice(x.Now)
	d = dice(d.next() ^ uint64(x.State.Version))
	if d = dice(d.next() ^ uint64(x.Meter.Spent())); !x.Logged {
		x.machine.draws++
		d = dice(d.next() ^ x.machine.draws)
	}
	return &d
}

func (d *dice) next() uint64 {
	*d += 0x9e3779b97f4a7c15
	z := uint64(*d)
	z = (z ^ z>>30) * 0xbf58476d1ce4e5b9
	z = (z ^ z>>27) * 0x94d049bb133111eb
	return z ^ z>>31
}

func (d *dice) below(limit int64) int64 {
	n, _ := bits.Mul64(d.next(), uint64(limit))
	return int64(n)
}

// drawRanks draws count ranks below length: all different, or with repeats if count is negative.
func (x *execution) drawRanks(count, length int64) (ranks []int64) {
	repeats, d := count < 0, x.newDice()
	if count = max(-count, min(count, length)); length == 0 {
		return nil
	}
	x.charge(int(min(count, work.Max)) * work.PriceNameIndexed)
	// This is a shuffle that stops early, and holds only the ranks that it has displaced.
	displaced := map[int64]int64{}
	at := func(place int64) int64 {
		if rank, found := displaced[place]; found {
			return rank
		}
		return place
	}
	for i := range count {
		switch {
		case repeats:
			ranks = append(ranks, d.below(length))
		case count == length:
			ranks = append(ranks, i)
		default:
			place := i + d.below(length-i)
			ranks, displaced[place] = append(ranks, at(place)), at(i)
		}
	}
	return ranks
}
