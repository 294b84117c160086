package tree

import (
	"slices"

	"github.com/tarrow/holdfast/internal/kv/work"
)

// To delete an entry may take a call to the store, so a long span could not go in one command.
// Instead its pages are unhooked, unread, and wait among the tree's discards. Each later change
// reclaims some, and more than it adds, so a key never stores more entries than it once had.
// The sweep reclaims the rest, bit by bit.

const (
	// ManyEntries is how many are better discarded than deleted.
	ManyEntries = 256

	// A change spends reclaimWork on reclaiming. One that is there to remove entries goes on until the
	// meter reaches hurriedUntil, which leaves room for the rest of a script, however many such it has.
	reclaimWork  = 64 << 10
	hurriedUntil = work.Max / 3
	// Each visit of the sweep spends so much more.
	sweptWork = 448 << 10

	// The discards are a stack, in the form of a branch of this height whose children may have any
	// height. Beyond maxDiscards, those at its bottom move to a page of the same kind.
	anyHeight   = 255
	maxDiscards = maxPageTexts + 32
)

// Discard removes the entries of a span in a time that does not depend on how many they are. They
// count as the kind's until Reclaim forgets them.
func (t *Tree) Discard(span Span) {
	if span.Len() > 0 {
		t.discarding, t.hurried = true, true
		t.Delete(span)
		t.discarding = false
	}
}

// Hurry is for a command that is there to remove a range, even an empty one. It makes Reclaim do
// much more, so that repeating the command frees the space. It reports whether there is any to free.
func (t *Tree) Hurry() (hasDiscards bool) {
	t.hurried = true
	return len(t.discards.children) > 0
}

// Sweep is for a change that is there only to reclaim.
func (t *Tree) Sweep() { t.extraWork = sweptWork }

func (t *Tree) addDiscard(c child) {
	d := &t.discards
	d.texts, d.children = append(d.texts, text{}), append(d.children, c)
	if len(d.children) > maxDiscards {
		bottom := &page{height: anyHeight, texts: make([]text, maxPageTexts), children: slices.Clone(d.children[:maxPageTexts])}
		d.texts, d.children = d.texts[maxPageTexts-1:], slices.Replace(d.children, 0, maxPageTexts, t.newChild(bottom))
	}
}

// Reclaim frees some of what has been discarded, and comes just before Save. If forget is set, it is given
// each entry that is freed. It may search the tree, but not change it.
func (t *Tree) Reclaim(forget func(entry []byte)) {
	d, stopAt, owed := &t.discards, t.meter.Spent()+reclaimWork+t.extraWork, t.Len()-t.lenAtOpen
	if t.hurried {
		stopAt = max(stopAt, hurriedUntil)
	}
	var announced *page
	for len(d.children) > 0 && (owed >= 0 || t.meter.Spent() < stopAt) {
		top := len(d.children) - 1
		p := t.child(d, top)
		if p != announced && t.members.WantsNames() {
			announced = p
			t.announceDiscard(p)
		}
		if p.isLeaf() && len(p.texts) > 0 {
			last := p.texts[len(p.texts)-1]
			if t.Charge(work.PriceEntryPassed); forget != nil {
				forget(t.whole(last))
			}
			t.dropText(last)
			p.texts, p.changed = p.texts[:len(p.texts)-1], true
			d.children[top].count--
			if owed--; len(p.texts) > 0 {
				continue
			}
		}
		t.dropText(t.removeChild(d, top))
		for i, c := range p.children {
			t.dropText(p.texts[i])
			t.addDiscard(c)
		}
	}
}
