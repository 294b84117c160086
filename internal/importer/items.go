package importer

import (
	"iter"
	"slices"
	"strings"
)

// heldBytes is how much of one collection is kept in memory. The rest goes to a file.
const heldBytes = 1 << 20

// An item is a field and its text, a member and its score if any, or a list's element, which has no name.
// Streams keep their entries and deliveries as items too.
type item struct {
	name, text string
	deadline   int64
}

func (i item) expires() bool { return i.deadline != 0 }

func (i item) digest() uint64 { return hashOf(uint64(i.deadline), i.name, i.text) }

// size is roughly the memory that the item takes.
func (i item) size() int { return 48 + len(i.name) + len(i.text) }

// items are the contents of a collection of any size.
type items struct {
	held       []item
	bytes      int   // of those that are held
	count      int   // of all that were added, repeats included
	lastToLive *item // the one with the latest deadline, if any has one
	spill      *spill
}

func (c *items) add(i item) {
	c.held, c.bytes, c.count = append(c.held, i), c.bytes+i.size(), c.count+1
	if i.expires() && (c.lastToLive == nil || i.deadline > c.lastToLive.deadline) {
		c.lastToLive = new(i)
	}
}

// sortByName also drops repeats, which a scan may give.
func (c *items) sortByName() {
	slices.SortFunc(c.held, func(a, b item) int { return strings.Compare(a.name, b.name) })
	c.held = slices.CompactFunc(c.held, func(a, b item) bool { return a.name == b.name })
}

// spillIfFull moves the held items to a file in dir, once there are too many.
func (c *items) spillIfFull(dir string, byName bool) {
	if c.bytes < heldBytes {
		return
	}
	if c.spill == nil {
		c.spill = newSpill(dir, byName)
	}
	c.spillHeld()
}

func (c *items) spillHeld() {
	if c.spill.byName {
		c.sortByName()
	}
	c.spill.addRun(c.held)
	c.held, c.bytes = nil, 0
}

// A cursor gives the next item, or false at the end.
type cursor func() (item, bool)

// cursor gives the items as they were added, unless they were sorted or spilled by name.
func (c *items) cursor() cursor {
	if c.spill != nil {
		c.spillHeld()
		return c.spill.cursor()
	}
	rest := c.held
	return func() (i item, ok bool) {
		if ok = len(rest) > 0; ok {
			i, rest = rest[0], rest[1:]
		}
		return i, ok
	}
}

func (c *items) all(yield func(item) bool) {
	if c.spill == nil {
		slices.Values(c.held)(yield)
	} else {
		c.cursor().rest(yield)
	}
}

func (next cursor) rest(yield func(item) bool) {
	for i, ok := next(); ok && yield(i); i, ok = next() {
	}
}

func (next cursor) skip(count int) cursor {
	for range count {
		next()
	}
	return next
}

// A pair is what two collections hold under one name.
type pair struct {
	name           string
	have, want     item
	isHeld, wanted bool
}

// join walks two collections that are in order of name.
func join(have, want cursor) iter.Seq[pair] {
	return func(yield func(pair) bool) {
		h, moreHeld := have()
		w, moreWanted := want()
		for moreHeld || moreWanted {
			p := pair{isHeld: moreHeld && (!moreWanted || h.name <= w.name), wanted: moreWanted && (!moreHeld || w.name <= h.name)}
			if p.isHeld {
				p.name, p.have = h.name, h
				h, moreHeld = have()
			}
			if p.wanted {
				p.name, p.want = w.name, w
				w, moreWanted = want()
			}
			if !yield(p) {
				return
			}
		}
	}
}

// finder says whether the collection, which is in order of name, has each of a rising series of names.
func (c *items) finder() func(name string) bool {
	next := c.cursor()
	i, more := next()
	return func(name string) bool {
		for more && i.name < name {
			i, more = next()
		}
		return more && i.name == name
	}
}
