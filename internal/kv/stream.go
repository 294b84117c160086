package kv

import (
	"bytes"
	"encoding/binary"
	"math"

	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/kv/tree"
	"github.com/tarrow/holdfast/internal/kv/work"
	"github.com/tarrow/holdfast/internal/level"
)

func init() {
	registerPaged(level.Fourth, []Spec{
		writes("xadd", -5, streamAdd),
		writes("xtrim", -4, streamTrim).only(Rewrites),
		writes("xdel", -3, opening(openStream, streamDelete)).only(Rewrites),
		reads("xlen", 2, opening(openStream, func(x *execution, s *stream, _ [][]byte) error { return x.integer(s.Len()) })),
		reads("xrange", -4, streamRange(ascending)),
		reads("xrevrange", -4, streamRange(descending)),
		{Name: "xread", Arity: -4, Keys: keysOfStreamRead, Movable: true, run: streamRead, wait: waitForStreams},
	})
}

// stream is a stream while a command works on it. Each entry of its tree is an ID, then the byte
// entryOfFields, and then the fields and values as a list of items.
type stream struct {
	*tree.Tree
	// These are the tree's header. They outlast the entries, so that IDs never go back, and so that
	// a reader can be told whether it has missed an entry.
	last, lastDeleted, lastTrimmed streamID
	added                          uint64
	// These follow in the header of a stream that has ever had a consumer group: see stream_rows.go.
	rows       int64
	lastNumber uint64
	departed   []departure // from the fifth level on

	rowsChanged bool
}

const entryOfFields = 0

// Len counts the entries, without the rows of consumer groups.
func (s *stream) Len() int64 { return s.Tree.Len() - s.rows }

// after returns the entries that follow an ID.
func (s *stream) after(id streamID) tree.Span {
	return tree.Span{From: s.Rank(id.keyAfter()), To: s.Len()}
}

func openStream(x *execution, key []byte) (*stream, error) {
	t, err := x.openTree(keyspace.KindStream, key, tree.ByBytes)
	if err != nil {
		return nil, err
	}
	s := &stream{Tree: t}
	if header := t.Header; s.exists() {
		for _, id := range s.headerIDs() {
			*id, header = cutStreamID(header)
		}
		tree.Expect(len(header) >= 8)
		if s.added, header = binary.BigEndian.Uint64(header), header[8:]; len(header) > 0 {
			s.rows, s.lastNumber = int64(cutNumber(&header)), cutNumber(&header)
		}
		for len(header) > 0 {
			s.departed = append(s.departed, departure{cutNumber(&header), cutNumber(&header)})
		}
	}
	return s, nil
}

func (s *stream) headerIDs() [3]*streamID {
	return [...]*streamID{&s.last, &s.lastDeleted, &s.lastTrimmed}
}

func (s *stream) exists() bool { return len(s.Header) > 0 }

func (s *stream) save() {
	header := make([]byte, 0, 3*streamIDSize+8)
	for _, id := range s.headerIDs() {
		header = id.append(header)
	}
	s.Header = binary.BigEndian.AppendUint64(header, s.added)
	if s.lastNumber > 0 {
		s.Header = withNumbers(s.Header, uint64(s.rows), s.lastNumber)
	}
	for _, d := range s.departed {
		s.Header = binary.AppendUvarint(binary.AppendUvarint(s.Header, d.group), d.consumer)
	}
	s.WantsSweep = len(s.departed) > 0
	s.Reclaim(nil)
	s.Save(keyspace.KindStream)
}

// trimming is the options that XADD and XTRIM share.
type trimming struct {
	chosen, byID, approximate, limited bool
	maxLength, limit                   int64
	minID                              streamID
}

const (
	// With ~, entries go only so many at a time, as they do in Redis, and at most defaultTrimLimit in one command.
	trimStep         = 100
	defaultTrimLimit = 5000
)

// take reads an option, if the arguments begin with one, and returns how many it took.
func (t *trimming) take(args [][]byte) (taken int, err error) {
	switch {
	case len(args) < 2:
		return 0, nil
	case is(args[0], "limit"):
		t.limited = true
		t.limit, err = parseNotNegative(args[1], "LIMIT")
		return 2, err
	case !is(args[0], "maxlen") && !is(args[0], "minid"):
		return 0, nil
	case t.chosen:
		return 0, replyError("ERR syntax error, MAXLEN and MINID options at the same time are not compatible")
	}
	t.chosen, t.byID, taken = true, is(args[0], "minid"), 2
	if sign := string(args[1]); len(args) > 2 && (sign == "~" || sign == "=") {
		t.approximate, taken = sign == "~", 3
	}
	if t.byID {
		t.minID, err = parseStreamID(args[taken-1], 0)
	} else {
		t.maxLength, err = parseNotNegative(args[taken-1], "MAXLEN")
	}
	return taken, err
}

func parseNotNegative(text []byte, option string) (int64, error) {
	n, err := parseAnyInteger(text)
	if n < 0 {
		err = replyError("ERR The " + option + " argument must be >= 0.")
	}
	return n, err
}

func (t *trimming) check(required bool) error {
	switch {
	case t.limit > 0 && !t.chosen:
		return replyError("ERR syntax error, LIMIT cannot be used without specifying a trimming strategy")
	case required && !t.chosen:
		return replyError("ERR syntax error, XTRIM must be called with a trimming strategy")
	case t.limited && !t.approximate:
		return replyError("ERR syntax error, LIMIT cannot be used without the special ~ option")
	case t.approximate && !t.limited:
		t.limit = defaultTrimLimit
	}
	return nil
}

// trim returns how many entries it has removed.
func (s *stream) trim(t trimming) (count int64) {
	switch {
	case t.byID:
		count = s.Rank(t.minID.append(nil))
	case t.chosen:
		count = max(0, s.Len()-t.maxLength)
	}
	if t.limit > 0 {
		count = min(count, t.limit)
	}
	if t.approximate && count < s.Len() {
		count -= count % trimStep
	}
	if count == 0 {
		return 0
	}
	s.lastTrimmed, _ = cutStreamID(s.At(count - 1))
	s.Keep(tree.Span{From: count, To: s.Tree.Len()})
	return count
}

// newID is the ID that XADD was given, which may leave the sequence open, or the time too.
type newID struct {
	streamID
	anyTime, anySequence bool
}

func parseNewID(text []byte) (id newID, err error) {
	if id.anyTime = string(text) == "*"; id.anyTime {
		return id, nil
	}
	if time, open := bytes.CutSuffix(text, []byte("-*")); open && bytes.IndexByte(time, '-') < 0 {
		text, id.anySequence = time, true
	}
	id.streamID, err = parseStreamID(text, 0)
	return id, err
}

// after takes the time from the log's clock, so that replicas agree.
func (id newID) after(last streamID, now int64) (streamID, error) {
	switch {
	case last == lastPossibleID:
		return last, replyError("ERR The stream has exhausted the last possible ID, unable to add more items")
	case id.anyTime && uint64(now) > last.unixMilli:
		return streamID{unixMilli: uint64(now)}, nil
	case id.anyTime, id.anySequence && id.unixMilli == last.unixMilli && last.sequence < math.MaxUint64:
		return last.next(), nil
	case id.isAfter(last):
		return id.streamID, nil
	}
	return last, replyError("ERR The ID specified in XADD is equal or smaller than the target stream top item")
}

// addition is the arguments of XADD.
type addition struct {
	trimming
	onlyIfThere bool
	id          newID
	fields      [][]byte
}

func parseAddition(args [][]byte) (a addition, err error) {
	for rest := args[2:]; len(rest) > 0 && a.fields == nil && err == nil; {
		var taken int
		switch taken, err = a.take(rest); {
		case taken > 0 || err != nil:
		case is(rest[0], "nomkstream"):
			a.onlyIfThere, taken = true, 1
		default:
			a.id, err = parseNewID(rest[0])
			a.fields = rest[1:]
		}
		rest = rest[taken:]
	}
	if err == nil {
		err = a.check(false)
	}
	switch {
	case err != nil:
	case len(a.fields) == 0 || len(a.fields)%2 != 0:
		err = errArity(args[0])
	case a.id == newID{}:
		err = replyError("ERR The ID specified in XADD must be greater than 0-0")
	}
	return a, err
}

func streamAdd(x *execution, args [][]byte) error {
	a, err := parseAddition(args)
	if err != nil {
		return err
	}
	s, err := openStream(x, args[1])
	if err != nil {
		return err
	} else if a.onlyIfThere && !s.exists() {
		return x.null()
	}
	follows := s.last
	if s.last, err = a.id.after(s.last, x.Now); err != nil {
		return err
	}
	entry := append(s.last.append(nil), entryOfFields)
	for _, item := range a.fields {
		x.charge(len(item) * work.PriceByteRead)
		entry = appendItem(entry, item)
	}
	if len(entry) > maxStreamEntry {
		return replyError("ERR stream entry is larger than 4 MiB; split it")
	}
	s.Add(entry)
	s.added++
	s.trim(a.trimming)
	s.save()
	x.noteAddition(args[1], follows)
	return x.streamID(s.last)
}

// maxStreamEntry makes sure that every entry fits in a reply, or a reader could never pass it.
const maxStreamEntry = MaxReply / 2

func (x *execution) streamID(id streamID) error {
	x.edit = id.appendText(x.edit[:0])
	return x.bulk(x.edit)
}

func streamTrim(x *execution, args [][]byte) error {
	var t trimming
	for options := args[2:]; len(options) > 0; {
		taken, err := t.take(options)
		if err != nil {
			return err
		} else if taken == 0 {
			return errSyntax
		}
		options = options[taken:]
	}
	if err := t.check(true); err != nil {
		return err
	}
	s, err := openStream(x, args[1])
	if err != nil {
		return err
	}
	count := s.trim(t)
	if s.Hurry() || count > 0 {
		s.save()
		x.tellAs(either(count > 0, "xtrim", "-"))
	}
	return x.integer(count)
}

func (s *stream) deleteEntry(id streamID) {
	span := s.entry(id)
	if s.Delete(span); span.Len() > 0 && id.isAfter(s.lastDeleted) {
		s.lastDeleted = id
	}
}

func streamDelete(x *execution, s *stream, ids [][]byte) error {
	if !s.exists() {
		return x.integer(0)
	}
	before := s.Len()
	for _, text := range ids {
		id, err := parseStreamID(text, 0)
		if err != nil {
			return err
		}
		s.deleteEntry(id)
	}
	deleted := before - s.Len()
	if deleted > 0 {
		s.save()
	}
	return x.integer(deleted)
}
