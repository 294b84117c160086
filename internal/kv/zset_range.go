package kv

import (
	"bytes"
	"encoding/binary"

	"github.com/tarrow/holdfast/internal/kv/tree"
	"github.com/tarrow/holdfast/internal/kv/work"
)

// rangeBy says what the two ends of a range are.
type rangeBy uint8

const (
	byRank rangeBy = iota
	byScore
	byMember
)

// selection finds the ranks that a range takes in.
type selection func(z *sortedSet) tree.Span

func (x *execution) parseSelection(by rangeBy, low, high []byte) (selection, error) {
	if by == byRank {
		r, err := parseIndexRange(low, high)
		return func(z *sortedSet) tree.Span { return r.within(z.Len()) }, err
	}
	parse := x.parseScoreBound
	if by == byMember {
		parse = parseMemberBound
	}
	from, err := parse(low, false)
	if err != nil {
		return nil, err
	}
	to, err := parse(high, true)
	return func(z *sortedSet) tree.Span {
		if z.Len() == 0 {
			return tree.Span{}
		}
		return tree.Span{From: from(z), To: to(z)}
	}, err
}

// bound counts the members that are below one end of a range, in a set that has some.
type bound func(z *sortedSet) int64

func (x *execution) parseScoreBound(text []byte, upper bool) (bound, error) {
	text, exclusive := bytes.CutPrefix(text, []byte("("))
	score, ok := 0.0, true
	if len(text) > 0 {
		score, ok, _ = x.readDouble(bytes.TrimLeft(text, " \t\n\v\f\r"))
	}
	if !ok {
		return nil, replyError("ERR min or max is not a float")
	}
	order := scoreOrder(score)
	if upper != exclusive {
		order++
	}
	return func(z *sortedSet) int64 { return z.Rank(binary.BigEndian.AppendUint64(nil, order)) }, nil
}

// parseMemberBound is for a set whose scores are all alike. In any other, where Redis promises
// nothing, it looks among the members that have the lowest score.
func parseMemberBound(text []byte, upper bool) (bound, error) {
	switch {
	case string(text) == "-":
		return func(*sortedSet) int64 { return 0 }, nil
	case string(text) == "+":
		return (*sortedSet).Len, nil
	case len(text) == 0 || text[0] != '(' && text[0] != '[':
		return nil, replyError("ERR min or max not valid string range item")
	}
	return func(z *sortedSet) int64 {
		key := scored{text[1:], decodeScored(z.At(0)).score}.entry()
		if exclusive := text[0] == '('; upper != exclusive {
			key = append(key, 0)
		}
		return z.Rank(key)
	}, nil
}

// rangeOptions are the options of ZRANGE, or what one of its older names implies.
type rangeOptions struct {
	by       rangeBy
	backward bool
	// open says that by and backward may still be chosen, and stores that the command lists nothing.
	open, stores  bool
	form          listing
	offset, count int64
}

func (o *rangeOptions) parse(args [][]byte) (err error) {
	for o.count = -1; len(args) > 0 && err == nil; args = args[1:] {
		switch word := args[0]; {
		case is(word, "withscores") && !o.stores:
			o.form = withScores
		case is(word, "limit") && len(args) > 2:
			if o.offset, err = parseAnyInteger(args[1]); err == nil {
				o.count, err = parseAnyInteger(args[2])
			}
			args = args[2:]
		case is(word, "rev") && o.open && !o.backward:
			o.backward = true
		case is(word, "byscore") && o.open && o.by == byRank:
			o.by = byScore
		case is(word, "bylex") && o.open && o.by == byRank:
			o.by = byMember
		default:
			err = errSyntax
		}
	}
	switch {
	case err != nil:
		return err
	case o.by == byRank && o.count != -1:
		return replyError("ERR syntax error, LIMIT is only supported in combination with either BYSCORE or BYLEX")
	case o.by == byMember && o.form == withScores:
		return replyError("ERR syntax error, WITHSCORES not supported in combination with BYLEX")
	}
	return nil
}

// findRange takes a key, the two ends and the options.
func (x *execution) findRange(args [][]byte, o *rangeOptions) (*sortedSet, tree.Span, error) {
	if err := o.parse(args[3:]); err != nil {
		return nil, tree.Span{}, err
	}
	low, high := args[1], args[2]
	if o.backward && o.by != byRank {
		low, high = high, low
	}
	z, span, err := x.findSpan(args[0], o.by, low, high)
	switch {
	case err != nil:
	case o.by == byRank && o.backward:
		span = tree.Span{From: z.Len() - span.To, To: z.Len() - span.From}
	case o.by == byRank:
	case o.offset < 0 || o.offset >= span.Len():
		span = tree.Span{}
	default:
		if span = endOf(span, span.Len()-o.offset, !o.backward); o.count >= 0 {
			span = endOf(span, o.count, o.backward)
		}
	}
	return z, span, err
}

func (x *execution) findSpan(key []byte, by rangeBy, low, high []byte) (*sortedSet, tree.Span, error) {
	selected, err := x.parseSelection(by, low, high)
	if err != nil {
		return nil, tree.Span{}, err
	}
	z, err := openSortedSet(x, key)
	if err != nil {
		return nil, tree.Span{}, err
	}
	return z, selected(z), nil
}

func sortedRange(implied rangeOptions) handler {
	return func(x *execution, args [][]byte) error {
		o := implied
		z, span, err := x.findRange(args[1:], &o)
		if err != nil {
			return err
		}
		return x.listScored(span.Len(), z.within(span, o.backward), o.form)
	}
}

func sortedRangeStore(x *execution, args [][]byte) error {
	z, span, err := x.findRange(args[2:], &rangeOptions{open: true, stores: true})
	if err != nil {
		return err
	}
	var members []scored
	for s := range z.within(span, ascending) {
		x.charge(work.PriceEntryDecoded)
		members = append(members, s)
	}
	return x.storeSorted(args[1], members)
}

func sortedCount(by rangeBy) handler {
	return func(x *execution, args [][]byte) error {
		_, span, err := x.findSpan(args[1], by, args[2], args[3])
		if err != nil {
			return err
		}
		return x.integer(span.Len())
	}
}

func sortedRemoveRange(by rangeBy) handler {
	return func(x *execution, args [][]byte) error {
		z, span, err := x.findSpan(args[1], by, args[2], args[3])
		if err != nil {
			return err
		}
		if span.Len() > 0 {
			z.remove(span)
		}
		if z.Hurry() || span.Len() > 0 {
			z.save()
		}
		return x.integer(span.Len())
	}
}
