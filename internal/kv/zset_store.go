package kv

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"iter"
	"slices"

	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/kv/tree"
	"github.com/tarrow/holdfast/internal/kv/work"
	"github.com/tarrow/holdfast/internal/level"
)

// sortedSet is a sorted set while a command works on it. Each entry of its tree is a score and
// then a member. Once the tree is no longer small, the set is indexed for good: each member also
// has a row, which is named by tagIndex and then as a large hash's field is. The row holds the
// score, and after that the member if it is too long to be in the name.
type sortedSet struct {
	*tree.Tree
	x       *execution
	indexed bool
	// stale counts the rows whose entries have been discarded, and not yet forgotten. While there
	// are any, it is the tree's header, and a row counts only if the tree has its entry.
	stale int64
}

const tagIndex = 'm'

// scored is a member and its score.
type scored struct {
	member []byte
	score  float64
}

func (s scored) entry() []byte {
	return append(appendScore(make([]byte, 0, scoreSize+len(s.member)), s.score), s.member...)
}

func decodeScored(entry []byte) scored {
	tree.Expect(len(entry) >= scoreSize)
	return scored{entry[scoreSize:], decodeScore(entry)}
}

func compareScored(a, b scored) int {
	if a.score != b.score {
		return cmp.Compare(a.score, b.score)
	}
	return bytes.Compare(a.member, b.member)
}

func openSortedSet(x *execution, key []byte) (*sortedSet, error) {
	t, err := x.openTree(keyspace.KindSortedSet, key, tree.ByBytes)
	if err != nil {
		return nil, err
	}
	return sortedSetIn(x, t), nil
}

func sortedSetIn(x *execution, t *tree.Tree) *sortedSet {
	stale, _ := binary.Uvarint(t.Header)
	return &sortedSet{t, x, !t.IsSmall(), int64(stale)}
}

// storeSorted replaces whatever a key holds with members that all differ, and replies with their number.
func (x *execution) storeSorted(key []byte, members []scored) error {
	slices.SortFunc(members, compareScored)
	z := sortedSetIn(x, tree.Replacing(x.View, x.Load(key), tree.ByBytes))
	for _, s := range members {
		z.add(s)
	}
	z.save()
	return x.integer(int64(len(members)))
}

func (z *sortedSet) save() {
	z.Reclaim(z.forget)
	if z.Header = nil; z.stale > 0 {
		z.Header = binary.AppendUvarint(nil, uint64(z.stale))
	}
	z.Save(keyspace.KindSortedSet)
}

// forget deletes the row of an entry that was discarded, unless the member has come back since.
func (z *sortedSet) forget(entry []byte) {
	s := decodeScored(entry)
	name := z.rowName(s.member)
	if value, found := z.Members().Get(name); found && decodeScored(value).score == s.score && z.isStale(s) {
		z.Members().Drop(name, len(value))
		z.stale--
	}
}

// isStale takes what a row says.
func (z *sortedSet) isStale(s scored) bool {
	if z.stale == 0 {
		return false
	}
	_, found := z.Find(s.entry())
	return !found
}

// indexedMembers is membersNamed for the rows of a sorted set.
func indexedMembers(first, step int) func(Read, [][]byte) iter.Seq[Read] {
	return func(all Read, args [][]byte) iter.Seq[Read] {
		return membersNamed(first, step)(Read{Key: append(slices.Clip(all.Key), tagIndex)}, args)
	}
}

func (z *sortedSet) rowName(member []byte) []byte {
	z.Charge(len(member) * work.PriceByteHashed)
	z.x.key = appendMemberName(append(z.x.key[:0], tagIndex), member)
	return z.x.key
}

func (z *sortedSet) rowValue(s scored) []byte {
	if z.x.value = appendScore(z.x.value[:0], s.score); len(s.member) > maxShortName {
		z.x.value = append(z.x.value, s.member...)
	}
	return z.x.value
}

// decodeRow takes a row's name without its tag.
func decodeRow(name, value []byte) scored {
	s := decodeScored(value)
	if tree.Expect(len(name) >= fieldPrefixSize); name[fieldPrefixSize-1] == shortName {
		s.member = name[fieldPrefixSize:]
	}
	return s
}

// expectEveryRow must come before a missing row is taken for a missing member, since a salvage may have lost one.
func (z *sortedSet) expectEveryRow() { z.ExpectMembers(z.Len() + z.stale) }

func (z *sortedSet) scoreOf(member []byte) (score float64, found bool) {
	if z.indexed {
		if value, found := z.Members().Get(z.rowName(member)); found {
			if s := (scored{member, decodeScored(value).score}); !z.isStale(s) {
				return s.score, true
			}
		}
		z.expectEveryRow()
		return 0, false
	}
	for s := range z.within(z.All(), false) {
		if bytes.Equal(s.member, member) {
			return s.score, true
		}
	}
	return 0, false
}

// rankOf takes a member that is there, with its present score.
func (z *sortedSet) rankOf(s scored) int64 {
	rank, found := z.Find(s.entry())
	tree.Expect(found)
	return rank
}

func (z *sortedSet) within(span tree.Span, backward bool) iter.Seq[scored] {
	return func(yield func(scored) bool) {
		for entry := range z.Entries(span, backward) {
			if !yield(decodeScored(entry)) {
				return
			}
		}
	}
}

func (z *sortedSet) each() iter.Seq[scored] { return z.within(z.All(), false) }

// add takes a member that is not there.
func (z *sortedSet) add(s scored) {
	z.Add(s.entry())
	z.addRow(s)
}

// addLast is add for a member that sorts after all the others. It saves comparisons, each of which may read a long member.
func (z *sortedSet) addLast(s scored) {
	if z.x.machine.level < level.Fifth {
		z.add(s)
		return
	}
	z.Insert(z.Len(), s.entry())
	z.addRow(s)
}

func (z *sortedSet) addRow(s scored) {
	switch {
	case !z.indexed:
		z.indexIfLarge()
	case z.stale == 0:
		z.Members().Add(z.rowName(s.member), z.rowValue(s))
	case !z.Members().Set(z.rowName(s.member), z.rowValue(s)):
		z.stale--
	}
}

func (z *sortedSet) indexIfLarge() {
	if z.IsSmall() {
		return
	}
	z.indexed = true
	for s := range z.each() {
		z.Members().Add(z.rowName(s.member), z.rowValue(s))
	}
}

// move gives a member that is there another score.
func (z *sortedSet) move(old scored, score float64) {
	s := scored{old.member, score}
	z.Delete(only(z.rankOf(old)))
	if z.Add(s.entry()); z.indexed {
		value := z.rowValue(s)
		z.Members().Overwrite(z.rowName(s.member), len(value), value)
	}
}

func (z *sortedSet) remove(span tree.Span) {
	if staying, cleared := z.ClearIfFewStay(around(z.Tree, span)...); cleared {
		z.indexed, z.stale = false, 0
		for _, entry := range staying {
			z.addLast(decodeScored(entry))
		}
		return
	}
	if span.Len() >= tree.ManyEntries || z.isBulky(span) {
		z.Discard(span)
		z.stale += span.Len()
		return
	}
	if z.indexed {
		z.expectEveryRow()
		for s := range z.within(span, false) {
			z.Members().Drop(z.rowName(s.member), len(z.rowValue(s)))
		}
	}
	z.Delete(span)
}

// isBulky reports whether a short span is better discarded too, since each member must be read and hashed to find its row.
func (z *sortedSet) isBulky(span tree.Span) bool {
	const manyBytes = 2 * MaxValue
	return z.x.machine.level >= level.Fifth && span.Len() > 1 && z.Bytes(span) > manyBytes
}
