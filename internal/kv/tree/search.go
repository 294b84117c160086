package tree

import (
	"bytes"
	"iter"
	"sort"

	"github.com/tarrow/holdfast/internal/kv/work"
)

// placeOf returns the child of a branch that may hold key, or how many of a leaf's entries are below it.
func (t *Tree) placeOf(p *page, key []byte) int {
	t.Charge(work.PricePageSearched)
	if p.isLeaf() {
		return sort.Search(len(p.texts), func(i int) bool { return t.compare(p.texts[i], key) >= 0 })
	}
	return sort.Search(len(p.texts)-1, func(i int) bool { return t.compare(p.texts[i+1], key) > 0 })
}

// descend goes towards key as far as a page of the given height. It returns that page, the place
// of key in it, and how many entries come before that place.
func (t *Tree) descend(key []byte, height byte) (p *page, place int, before int64) {
	for p = t.root; ; p = t.child(p, place) {
		if place = t.placeOf(p, key); p.isLeaf() {
			return p, place, before + int64(place)
		}
		for i := range place {
			before += p.children[i].count
		}
		if p.height == height {
			return p, place, before
		}
	}
}

// Rank counts the entries that are below key, in a tree that is ByBytes.
func (t *Tree) Rank(key []byte) int64 {
	_, _, rank := t.descend(key, 0)
	return rank
}

// Find is Rank, and also reports whether entry is there.
func (t *Tree) Find(entry []byte) (rank int64, found bool) {
	leaf, place, rank := t.descend(entry, 0)
	return rank, place < len(leaf.texts) && t.equal(leaf.texts[place], entry)
}

// First returns the first entry that begins with prefix, or nil, in a tree that is ByBytes.
func (t *Tree) First(prefix []byte) (rank int64, entry []byte) {
	if rank = t.Rank(prefix); rank < t.Len() {
		if entry = t.At(rank); bytes.HasPrefix(entry, prefix) {
			return rank, entry
		}
	}
	return rank, nil
}

// Seek is First at a lower price, since it does not read a long entry whose head shows that it is another.
func (t *Tree) Seek(prefix []byte) (rank int64, entry []byte) {
	rank = t.Rank(prefix)
	mayMatch := func(head []byte) bool { return bytes.HasPrefix(head, prefix) || bytes.HasPrefix(prefix, head) }
	for next := range t.EntriesIf(Span{rank, min(rank+1, t.Len())}, mayMatch) {
		if bytes.HasPrefix(next, prefix) {
			entry = next
		}
	}
	return rank, entry
}

func (t *Tree) equal(s text, entry []byte) bool {
	return s.size == len(entry) && t.compare(s, entry) == 0
}

// SpreadOut reports whether the entries from one key up to another take in a whole leaf, with
// room to spare on both sides. It reads no leaf.
func (t *Tree) SpreadOut(from, to []byte) bool {
	if t.root.isLeaf() {
		return false
	}
	branch, place, before := t.descend(from, 1)
	_, _, beforeLast := t.descend(to, 1)
	return beforeLast > before+branch.children[place].count
}

// At returns the entry that has a rank.
func (t *Tree) At(rank int64) (entry []byte) {
	t.walk(t.root, 0, Span{rank, rank + 1}, false, func(_ int64, s text) bool {
		entry = t.whole(s)
		return false
	})
	return entry
}

// Bytes is the size of a span's entries. It reads only their pages.
func (t *Tree) Bytes(span Span) (size int64) {
	t.walk(t.root, 0, span, false, func(_ int64, s text) bool { size += int64(s.size); return true })
	return size
}

// Entries yields the entries of a span, from its end if backward is set. The tree must not change meanwhile.
func (t *Tree) Entries(span Span, backward bool) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		t.walk(t.root, 0, span, backward, func(_ int64, s text) bool { return yield(t.whole(s)) })
	}
}

// EntriesIf is Entries for those that are wanted. It asks by their heads, which cost no read: all of a short entry, or the start of a long one.
func (t *Tree) EntriesIf(span Span, wanted func(head []byte) bool) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		t.walk(t.root, 0, span, false, func(_ int64, s text) bool { return !wanted(s.head) || yield(t.whole(s)) })
	}
}

// RanksOf is Entries for the ranks of just those that are equal to entry.
func (t *Tree) RanksOf(entry []byte, span Span, backward bool) iter.Seq[int64] {
	return func(yield func(int64) bool) {
		t.walk(t.root, 0, span, backward, func(rank int64, s text) bool { return !t.equal(s, entry) || yield(rank) })
	}
}

// walk visits what a page has of a span, given the rank of the page's first entry, and reports whether to go on.
func (t *Tree) walk(p *page, first int64, span Span, backward bool, visit func(rank int64, s text) bool) (more bool) {
	t.Charge(work.PricePageSearched)
	t.announce(p, Span{span.From - first, span.To - first})
	if p.isLeaf() {
		span = Span{max(span.From, first), min(span.To, first+p.count())}
		for n := range span.Len() {
			rank := span.From + n
			if backward {
				rank = span.To - 1 - n
			}
			if t.Charge(work.PriceEntryPassed); !visit(rank, p.texts[rank-first]) {
				return false
			}
		}
		return true
	}
	under := Span{first, first}
	if backward {
		under.From += p.count()
	}
	for n := range p.children {
		i := n
		if backward {
			i = len(p.children) - 1 - n
			under = Span{under.From - p.children[i].count, under.From}
		} else {
			under = Span{under.To, under.To + p.children[i].count}
		}
		if under.overlaps(span) && !t.walk(t.child(p, i), under.From, span, backward, visit) {
			return false
		}
	}
	return true
}
