package kv

import (
	"bytes"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/kv/tree"
	"github.com/tarrow/holdfast/internal/kv/work"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/resp"
)

func init() {
	registerPaged(level.Fourth, []Spec{
		writes("sadd", -3, opening(openSet, changeMembers(memberSet.add))).seeking(keyspace.KindSet, seekMembers),
		writes("srem", -3, opening(openSet, changeMembers(memberSet.remove))).only(Rewrites).seeking(keyspace.KindSet, seekMembers),
		writes("smove", 4, moveMember).keysBetween(1, 2),
		writes("spop", -2, popMembers).only(Rewrites),
		reads("scard", 2, opening(openSet, func(x *execution, s memberSet, _ [][]byte) error { return x.integer(s.Len()) })),
		reads("sismember", 3, opening(openSet, func(x *execution, s memberSet, members [][]byte) error { return x.boolean(s.has(members[0])) })).seeking(keyspace.KindSet, seekMembers),
		reads("smismember", -3, opening(openSet, areMembers)).seeking(keyspace.KindSet, seekMembers),
		reads("smembers", 2, opening(openSet, func(x *execution, s memberSet, _ [][]byte) error { return x.listMembers(s.Len(), s.each()) })),
		reads("srandmember", -2, randomMembers),
		reads("sscan", -3, scanMembers),

		reads("sunion", -2, combineSets(union)).keyEvery(1),
		reads("sinter", -2, combineSets(intersection)).keyEvery(1),
		reads("sdiff", -2, combineSets(difference)).keyEvery(1),
		writes("sunionstore", -3, combineSetsStore(union)).keyEvery(1),
		writes("sinterstore", -3, combineSetsStore(intersection)).keyEvery(1),
		writes("sdiffstore", -3, combineSetsStore(difference)).keyEvery(1),
		reads("sintercard", -3, countCommonMembers).keysCountedAt(1),
	})
}

// memberSet is a set while a command works on it. Each entry of its tree is the hash of a member,
// which is SSCAN's cursor, and then the member.
type memberSet struct{ *tree.Tree }

const memberHashSize = 4

func openSet(x *execution, key []byte) (memberSet, error) {
	t, err := x.openTree(keyspace.KindSet, key, tree.ByBytes)
	return memberSet{t}, err
}

func (s memberSet) entryOf(member []byte) []byte {
	s.Charge(len(member) * work.PriceByteHashed)
	return append(binary.BigEndian.AppendUint32(make([]byte, 0, memberHashSize+len(member)), keyspace.Hash(member)), member...)
}

func memberIn(entry []byte) []byte {
	tree.Expect(len(entry) >= memberHashSize)
	return entry[memberHashSize:]
}

func (s memberSet) has(member []byte) bool {
	_, found := s.Find(s.entryOf(member))
	return found
}

func (s memberSet) add(member []byte) (added bool) {
	entry := s.entryOf(member)
	_, found := s.Find(entry)
	if !found {
		s.Add(entry)
	}
	return !found
}

func (s memberSet) remove(member []byte) (found bool) {
	rank, found := s.Find(s.entryOf(member))
	if found {
		s.Delete(only(rank))
	}
	return found
}

func (s memberSet) scoreOf(member []byte) (float64, bool) { return 1, s.has(member) }

func (s memberSet) each() iter.Seq[scored] {
	return func(yield func(scored) bool) {
		for entry := range s.Entries(s.All(), ascending) {
			if !yield(scored{memberIn(entry), 1}) {
				return
			}
		}
	}
}

func changeMembers(change func(memberSet, []byte) bool) func(*execution, memberSet, [][]byte) error {
	return func(x *execution, s memberSet, members [][]byte) error {
		var changed int64
		for _, member := range members {
			if change(s, member) {
				changed++
			}
		}
		if changed > 0 {
			s.Save(keyspace.KindSet)
		}
		return x.integer(changed)
	}
}

func areMembers(x *execution, s memberSet, members [][]byte) error {
	x.arrayOf(int64(len(members)))
	for _, member := range members {
		x.boolean(s.has(member))
	}
	return nil
}

func (x *execution) listMembers(count int64, members iter.Seq[scored]) error {
	x.reply = resp.AppendSet(x.reply, int(count))
	for s := range members {
		if !x.element(s.member) {
			return errReplySize
		}
	}
	return nil
}

func moveMember(x *execution, args [][]byte) error {
	from, err := openSet(x, args[1])
	if err != nil {
		return err
	} else if from.Len() == 0 {
		return x.boolean(false)
	}
	if bytes.Equal(args[1], args[2]) {
		return x.boolean(from.has(args[3]))
	}
	to, err := openSet(x, args[2])
	if err != nil {
		return err
	} else if !from.remove(args[3]) {
		return x.boolean(false)
	}
	if from.Save(keyspace.KindSet); to.add(args[3]) {
		to.Save(keyspace.KindSet)
	}
	return x.boolean(true)
}

// drawMembers begins SPOP or SRANDMEMBER.
func (x *execution) drawMembers(args [][]byte, parseCount func([]byte) (int64, error)) (s memberSet, drawn []scored, err error) {
	count := int64(1)
	if len(args) > 3 {
		err = errSyntax
	} else if len(args) == 3 {
		count, err = parseCount(args[2])
	}
	if err == nil {
		s, err = openSet(x, args[1])
	}
	if err != nil {
		return s, nil, err
	}
	if count >= s.Len() {
		return s, slices.Collect(s.each()), nil
	}
	for _, rank := range x.drawRanks(count, s.Len()) {
		drawn = append(drawn, scored{member: memberIn(s.At(rank))})
	}
	return s, drawn, nil
}

// firstOrNull answers a command that draws one member, and was given no count.
func (x *execution) firstOrNull(drawn []scored) error {
	if len(drawn) == 0 {
		return x.null()
	}
	return x.bulk(drawn[0].member)
}

func popMembers(x *execution, args [][]byte) error {
	s, drawn, err := x.drawMembers(args, func(text []byte) (int64, error) { return parseAtLeast(0, text, errNotPositive) })
	switch {
	case err != nil:
		return err
	case len(drawn) == 0:
	case int64(len(drawn)) == s.Len():
		s.Members().Remove()
	default:
		for _, d := range drawn {
			s.remove(d.member)
		}
		s.Save(keyspace.KindSet)
	}
	if len(args) == 2 {
		return x.firstOrNull(drawn)
	}
	return x.listMembers(int64(len(drawn)), slices.Values(drawn))
}

func randomMembers(x *execution, args [][]byte) error {
	switch _, drawn, err := x.drawMembers(args, parseNegatable); {
	case err != nil:
		return err
	case len(args) == 2:
		return x.firstOrNull(drawn)
	default:
		return x.listScored(int64(len(drawn)), slices.Values(drawn), withoutScores)
	}
}

// scanMembers returns a small set whole. A page of any other ends only between two hashes.
func scanMembers(x *execution, args [][]byte) error {
	s, cursor, o, err := openForScan(x, args, openSet)
	if err != nil {
		return err
	}
	span, stopAt := tree.Span{From: s.Rank(binary.BigEndian.AppendUint32(nil, cursor)), To: s.Len()}, x.Meter.Spent()+keyspace.MaxPageWork
	if s.IsSmall() {
		o.count = s.Len()
	}
	var members [][]byte
	for entry := range s.Entries(span, ascending) {
		member, hash := memberIn(entry), binary.BigEndian.Uint32(entry)
		if hash != cursor && (o.count <= 0 || x.Meter.Spent() >= stopAt) {
			return x.page(uint64(hash), members)
		}
		if cursor, o.count = hash, o.count-1; x.matchesName(o.pattern, member) {
			members = append(members, member)
			x.charge(len(member) * work.PriceByteWritten)
		}
	}
	return x.page(0, members)
}

func combineSets(op operation) handler {
	return func(x *execution, args [][]byte) error {
		c, err := x.openSources(op, args[1:], false)
		if err != nil {
			return err
		}
		members := x.combine(c)
		return x.listMembers(int64(len(members)), slices.Values(members))
	}
}

func combineSetsStore(op operation) handler {
	return func(x *execution, args [][]byte) error {
		c, err := x.openSources(op, args[2:], false)
		if err != nil {
			return err
		}
		members, s := x.combine(c), memberSet{tree.Replacing(x.View, x.Load(args[1]), tree.ByBytes)}
		for _, m := range members {
			s.Add(s.entryOf(m.member))
		}
		s.Save(keyspace.KindSet)
		return x.integer(int64(len(members)))
	}
}

func countCommonMembers(x *execution, args [][]byte) error {
	count, err := parseAtLeast(1, args[1], errKeyCount)
	if err != nil {
		return err
	} else if count > int64(len(args)-2) {
		return replyError("ERR Number of keys can't be greater than number of args")
	}
	var limit int64
	for options := args[2+count:]; len(options) > 0; options = options[2:] {
		if len(options) < 2 || !is(options[0], "limit") {
			return errSyntax
		} else if limit, err = parseAtLeast(0, options[1], errLimit); err != nil {
			return err
		}
	}
	c, err := x.openSources(intersection, args[2:][:count], false)
	if err != nil {
		return err
	}
	c.limit = limit
	return x.integer(int64(len(x.combine(c))))
}
