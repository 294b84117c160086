package kv

import (
	"cmp"
	"math"
	"time"

	"github.com/tarrow/holdfast/internal/kv/tree"
	"github.com/tarrow/holdfast/internal/kv/work"
)

func (x *execution) listEntries(s *stream, span tree.Span, backward bool) error {
	x.arrayOf(span.Len())
	return x.entries(s, span, backward)
}

// entries is listEntries without the array around them.
func (x *execution) entries(s *stream, span tree.Span, backward bool) error {
	var fields [][]byte
	for entry := range s.Entries(span, backward) {
		id, rest := cutStreamID(entry)
		tree.Expect(len(rest) > 0 && rest[0] == entryOfFields)
		var ok bool
		fields, ok = splitItems(fields[:0], rest[1:])
		tree.Expect(ok)
		x.charge(work.PriceScore + len(fields)*work.PriceFieldDecoded)
		x.arrayOf(2)
		x.streamID(id)
		if x.array(fields); len(x.reply) > MaxReply {
			return errReplySize
		}
	}
	return nil
}

func streamRange(backward bool) handler {
	return func(x *execution, args [][]byte) error {
		low, high := args[2], args[3]
		if backward {
			low, high = high, low
		}
		from, err := parseStreamBound(low, false)
		if err != nil {
			return err
		}
		to, err := parseStreamBound(high, true)
		count := int64(math.MaxInt64)
		for options := args[4:]; len(options) > 0 && err == nil; options = options[2:] {
			if len(options) < 2 || !is(options[0], "count") {
				return errSyntax
			}
			count, err = parseAnyInteger(options[1])
		}
		if err != nil {
			return err
		}
		s, err := openStream(x, args[1])
		if err != nil {
			return err
		} else if count <= 0 && s.exists() {
			return x.nullArray()
		}
		return x.listEntries(s, endOf(tree.Span{From: s.Rank(from), To: s.Rank(to)}, max(0, count), backward), backward)
	}
}

// streamReading is the arguments of XREAD or XREADGROUP. It has an ID for each key.
type streamReading struct {
	count     int64 // of entries from each stream; zero or less for all
	keys, ids [][]byte
	blocks    bool
	timeout   time.Duration

	group, consumer []byte
	grouped, noAck  bool
}

// countOr takes the count for a command that gave none.
func (r streamReading) countOr(otherwise int64) int64 {
	if r.count > 0 {
		return r.count
	}
	return otherwise
}

func parseStreamReading(args [][]byte) (r streamReading, err error) {
	const notForXREAD = " option is only supported by XREADGROUP. You called XREAD instead."
	needsGroup := is(args[0], "xreadgroup")
	for taken := 1; err == nil; {
		args, taken = args[taken:], 2
		switch more := len(args) - 1; {
		case more > 0 && is(args[0], "count"):
			r.count, err = parseAnyInteger(args[1])
		case more > 0 && is(args[0], "streams") && more%2 == 0:
			r.keys, r.ids = args[1:][:more/2], args[1+more/2:]
			if needsGroup && !r.grouped {
				err = replyError("ERR Missing GROUP option for XREADGROUP")
			}
			return r, err
		case more > 0 && is(args[0], "streams"):
			return r, replyError("ERR Unbalanced XREAD list of streams: for each stream key an ID or '$' must be specified.")
		case more > 0 && is(args[0], "block"):
			r.blocks = true
			r.timeout, err = parseMilliseconds(args[1])
		case needsGroup && more > 1 && is(args[0], "group"):
			r.grouped, r.group, r.consumer, taken = true, args[1], args[2], 3
		case needsGroup && more >= 0 && is(args[0], "noack"):
			r.noAck, taken = true, 1
		case more > 1 && is(args[0], "group"):
			return r, replyError("ERR The GROUP" + notForXREAD)
		case more >= 0 && is(args[0], "noack"):
			return r, replyError("ERR The NOACK" + notForXREAD)
		default:
			return r, errSyntax
		}
	}
	return r, err
}

func keysOfStreamRead(args [][]byte) ([][]byte, int, error) {
	r, err := parseStreamReading(args)
	return r.keys, 1, err
}

// unread returns the entries that follow the ID which XREAD was given.
func (s *stream) unread(after []byte) (tree.Span, error) {
	switch string(after) {
	case "$":
		return tree.Span{}, nil
	case ">":
		return tree.Span{}, replyError("ERR The > ID can be specified only when calling XREADGROUP using the GROUP <group> <consumer> option.")
	}
	id, err := parseStreamID(after, 0)
	return s.after(id), err
}

func streamRead(x *execution, args [][]byte) error {
	r, err := parseStreamReading(args)
	if err != nil {
		return err
	}
	type news struct {
		key    []byte
		stream *stream
		span   tree.Span
	}
	var found []news
	for i, key := range r.keys {
		n := news{key: key}
		if n.stream, err = openStream(x, key); err == nil {
			n.span, err = n.stream.unread(r.ids[i])
		}
		if err != nil {
			return err
		}
		if r.count > 0 {
			n.span = endOf(n.span, r.count, ascending)
		}
		if n.span.Len() > 0 {
			found = append(found, n)
		}
	}
	if len(found) == 0 {
		return x.nullArray()
	}
	page := x.beginStreamPage(r.count > 0 && string(args[0]) != streamsWord) // a look's count may be its node's
	for i := 0; i < len(found) && err == nil && !page.hasEnded; i++ {
		if n := found[i]; page.mayEnd {
			err = page.add(n.key, n.span, func(rank int64) error { return x.entries(n.stream, only(rank), ascending) }, func(int64) {})
		} else {
			page.addWhole(n.key)
			err = x.listEntries(n.stream, n.span, ascending)
		}
	}
	return cmp.Or(err, page.finish())
}
