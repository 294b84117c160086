package tree

import (
	"bytes"
	"slices"
)

// The sizes of pages. Any size can be read, but these decide what a command writes, so only a
// new level may change them. journal/collections.md has the measurements.
const (
	maxPageTexts = 128
	maxPageBytes = 1536
	// A root that is a leaf may be larger, since it spares a small collection every other read and write.
	maxRootLeafBytes = 4 << 10
	// A page is merged with its neighbour once it is under this share of both limits.
	smallShare = 4
)

// ends says whether something is at the start of the whole tree, and whether it is at its end.
type ends struct{ first, last bool }

// weightOf is about the bytes that a page's text takes, with its child.
func (p *page) weightOf(i int) int {
	const ofEntry, ofChild = 1, 6
	if p.isLeaf() {
		return len(p.texts[i].head) + ofEntry
	}
	return len(p.texts[i].head) + ofChild
}

func (p *page) weight() (weight int) {
	for i := range p.texts {
		weight += p.weightOf(i)
	}
	return weight
}

func (p *page) exceeds(bytes int) bool { return len(p.texts) > maxPageTexts || p.weight() > bytes }

// splitPlace returns how many of a page's texts stay in it. Queues, timers and streams grow at one
// end, and would leave every page half empty if they were split in the middle.
func (p *page) splitPlace(grewAt ends) (place int) {
	switch {
	case grewAt.last:
		return len(p.texts) - 1
	case grewAt.first:
		return 1
	}
	for left := p.weight() / 2; left > 0 && place < len(p.texts)-1; place++ {
		left -= p.weightOf(place)
	}
	return place
}

// splitIfLarge splits a branch's child, if it is loaded, until each part is within the limits.
func (t *Tree) splitIfLarge(p *page, i int, grewAt ends) {
	left := p.children[i].loaded
	if left == nil || !left.changed || !left.exceeds(maxPageBytes) {
		return
	}
	place := left.splitPlace(grewAt)
	right := &page{height: left.height, texts: slices.Clone(left.texts[place:])}
	left.texts = left.texts[:place]
	var bound text
	if !left.isLeaf() {
		left.children, right.children = left.children[:place], slices.Clone(left.children[place:])
		bound, right.texts[0] = right.texts[0], text{}
	} else if t.ordered {
		bound = t.newText(t.shortestBound(left.texts[place-1], right.texts[0]))
	}
	p.children[i].count = left.count()
	p.texts, p.children = slices.Insert(p.texts, i+1, bound), slices.Insert(p.children, i+1, t.newChild(right))
	t.splitIfLarge(p, i+1, ends{})
	t.splitIfLarge(p, i, ends{})
}

// shortestBound returns the shortest start of above that is greater than below.
func (t *Tree) shortestBound(below, above text) []byte {
	low, high := below.head, above.head
	if bytes.HasPrefix(high, low) || bytes.HasPrefix(low, high) {
		low, high = t.whole(below), t.whole(above)
	}
	common := 0
	for common < min(len(low), len(high)) && low[common] == high[common] {
		common++
	}
	Expect(common < len(high))
	return high[:common+1]
}

// mergeIfSmall merges a branch's child with a neighbour, and splits them anew if that is too much for one page.
func (t *Tree) mergeIfSmall(p *page, i int) {
	small := t.child(p, i)
	if len(p.children) == 1 || len(small.texts) >= maxPageTexts/smallShare || small.weight() >= maxPageBytes/smallShare {
		return
	}
	i = max(0, i-1)
	left, right := t.child(p, i), t.child(p, i+1)
	p.children[i].count += p.children[i+1].count
	if bound := t.removeChild(p, i+1); left.isLeaf() {
		t.dropText(bound)
	} else {
		right.texts[0] = bound
	}
	left.texts, left.children, left.changed = append(left.texts, right.texts...), append(left.children, right.children...), true
	t.splitIfLarge(p, i, ends{})
}

// removeChild takes a loaded child out of a branch, and returns the bound that the branch no longer needs.
func (t *Tree) removeChild(p *page, i int) (bound text) {
	t.dropChild(p.children[i])
	return p.unhook(i)
}

// unhook is removeChild for a child whose member is to stay.
func (p *page) unhook(i int) (bound text) {
	if bound = p.texts[i]; i == 0 && len(p.texts) > 1 {
		bound, p.texts[1] = p.texts[1], text{}
	}
	p.texts, p.children = slices.Delete(p.texts, i, i+1), slices.Delete(p.children, i, i+1)
	return bound
}

// balanceRoot makes the tree taller or shorter, as its root needs.
func (t *Tree) balanceRoot(grewAt ends) {
	for len(t.root.children) == 1 {
		only := t.child(t.root, 0)
		t.dropChild(t.root.children[0])
		t.root = only
	}
	switch old := t.root; {
	case len(old.texts) == 0:
		old.height = 0
	case old.exceeds(maxRootLeafBytes), !old.isLeaf() && old.exceeds(maxPageBytes):
		t.root = &page{height: old.height + 1, texts: []text{{}}, children: []child{t.newChild(old)}}
		t.splitIfLarge(t.root, 0, grewAt)
	}
}
