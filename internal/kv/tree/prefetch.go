package tree

import (
	"iter"

	"github.com/tarrow/holdfast/internal/kv/keyspace"
)

// From a slow disk, the thousands of pages that one command may read in a row would hold its group
// for seconds. So a tree names those that it is about to read. That changes no reply, write or price.

// announce names what a page refers to within a span, which counts from the page's first entry.
func (t *Tree) announce(p *page, span Span) {
	if span.Len() < 2 || !t.members.WantsNames() {
		return
	}
	t.members.ReadAhead(func(yield func([]byte) bool) {
		var under Span
		for i, s := range p.texts {
			tag, number, count := byte(tagSpilled), s.spilled, int64(1)
			if !p.isLeaf() {
				tag, number, count = tagPage, p.children[i].number, p.children[i].count
			}
			under = Span{under.To, under.To + count}
			if number != 0 && under.overlaps(span) && (p.isLeaf() || p.children[i].loaded == nil) && !yield(t.name(tag, number)) {
				return
			}
		}
	})
}

// announceDiscard names what Reclaim will read for a page.
func (t *Tree) announceDiscard(p *page) {
	if t.announce(p, Span{0, p.count()}); !p.isLeaf() || t.NameOf == nil {
		return
	}
	t.members.ReadAhead(func(yield func([]byte) bool) {
		for _, s := range p.texts {
			if s.spilled == 0 && !yield(t.NameOf(s.head)) {
				return
			}
		}
	})
}

// Approach yields, for each height from the top down, the reads of the pages on the way to some
// keys. It reads the branches of one height only after they have been yielded, and it reads no leaf.
func (t *Tree) Approach(keys [][]byte) iter.Seq[[]keyspace.Read] {
	return func(yield func([]keyspace.Read) bool) {
		for height := t.root.height; height > 0; height-- {
			var reads []keyspace.Read
			listed := map[uint64]bool{}
			for _, key := range keys {
				branch, place, _ := t.descend(key, height)
				if number := branch.children[place].number; !listed[number] {
					listed[number], reads = true, append(reads, t.members.ReadOf(t.name(tagPage, number)))
				}
			}
			if !yield(reads) {
				return
			}
		}
	}
}
