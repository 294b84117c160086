package tree

import (
	"slices"

	"github.com/tarrow/holdfast/internal/kv/work"
)

// Add puts an entry that is not there yet into a tree that is ByBytes. The tree keeps entry.
func (t *Tree) Add(entry []byte) {
	t.insert(entry, func(p *page) int { return t.placeOf(p, entry) })
}

// Insert gives an entry a rank, which may be Len, in a tree that is AsInserted. The tree keeps entry.
func (t *Tree) Insert(rank int64, entry []byte) {
	t.insert(entry, func(p *page) (place int) {
		if p.isLeaf() {
			return int(rank)
		}
		for ; rank > p.children[place].count; place++ {
			rank -= p.children[place].count
		}
		return place
	})
}

func (t *Tree) insert(entry []byte, placeIn func(*page) int) {
	t.balanceRoot(t.insertUnder(t.root, t.newText(entry), placeIn, ends{first: true, last: true}))
}

// insertUnder is told at which ends of the tree p is, and returns those at which the entry is.
func (t *Tree) insertUnder(p *page, entry text, placeIn func(*page) int, at ends) ends {
	t.Charge(work.PricePageChanged)
	place := placeIn(p)
	p.changed, at.first = true, at.first && place == 0
	if p.isLeaf() {
		at.last = at.last && place == len(p.texts)
		p.texts = slices.Insert(p.texts, place, entry)
		return at
	}
	at.last = at.last && place == len(p.texts)-1
	at = t.insertUnder(t.child(p, place), entry, placeIn, at)
	p.children[place].count++
	t.splitIfLarge(p, place, at)
	return at
}

// Delete removes the entries of a span.
func (t *Tree) Delete(span Span) {
	if span.Len() > 0 {
		t.deleteUnder(t.root, span)
		t.balanceRoot(ends{})
	}
}

// deleteUnder takes a span that counts from the page's first entry, and lies within the page.
func (t *Tree) deleteUnder(p *page, span Span) {
	t.Charge(work.PricePageChanged)
	if p.changed = true; p.isLeaf() {
		t.dropEntries(p.texts[span.From:span.To])
		p.texts = slices.Delete(p.texts, int(span.From), int(span.To))
		return
	}
	shrunk := make([]int, 0, 2) // the children at the span's ends
	for i := 0; span.To > 0; i++ {
		count := p.children[i].count
		part := Span{max(span.From, 0), min(span.To, count)}
		if span = (Span{span.From - count, span.To - count}); part.Len() == 0 {
			continue
		}
		if t.discarding && part.Len() == count {
			t.addDiscard(p.children[i])
			t.dropText(p.unhook(i))
			i--
			continue
		}
		t.deleteUnder(t.child(p, i), part)
		if p.children[i].count -= part.Len(); p.children[i].count > 0 {
			shrunk = append(shrunk, i)
		} else {
			t.dropText(t.removeChild(p, i))
			i--
		}
	}
	for _, i := range slices.Backward(shrunk) {
		t.mergeIfSmall(p, i)
		t.splitIfLarge(p, min(i, len(p.children)-1), ends{}) // a new bound may be longer than the old
	}
}

func (t *Tree) dropEntries(entries []text) {
	if t.discarding {
		t.addDiscard(t.newChild(&page{texts: slices.Clone(entries)}))
		return
	}
	for _, s := range entries {
		t.dropText(s)
	}
}

// Keep removes all entries but those of a span, in a tree whose kind has no members of its own.
func (t *Tree) Keep(span Span) {
	if staying, cleared := t.ClearIfFewStay(span); cleared {
		for _, entry := range staying {
			t.Insert(t.Len(), entry) // the end is the right place in a tree of either order
		}
		return
	}
	for _, end := range [...]Span{{span.To, t.Len()}, {0, span.From}} {
		t.Remove(end)
	}
}

// Remove deletes a short span, and discards a long one.
func (t *Tree) Remove(span Span) {
	if span.Len() < ManyEntries {
		t.Delete(span)
	} else {
		t.Discard(span)
	}
}

// ClearIfFewStay is for a command that is to remove all but some spans. If those hold little, and the tree
// much more, it empties the tree, with the kind's own members, and returns the entries to put back.
// Unlike Discard, that leaves it to the keyspace to free the space, even if the key never changes again.
func (t *Tree) ClearIfFewStay(spans ...Span) (entries [][]byte, cleared bool) {
	const fewEntries, fewBytes, fewInMany = 2048, 2 << 20, 8
	var stay, bytes int64
	for _, span := range spans {
		stay += span.Len()
	}
	if stay > 0 && (stay > fewEntries || t.Len() < max(ManyEntries, stay*fewInMany)) {
		return nil, false
	}
	for _, span := range spans {
		bytes += t.Bytes(span)
	}
	if stay > 0 && (bytes > fewBytes || t.meter.Spent() > work.Max/8) { // putting them back may take most of the rest
		return nil, false
	}
	for _, span := range spans {
		entries = slices.AppendSeq(entries, t.Entries(span, false))
	}
	t.clear()
	return entries, true
}
