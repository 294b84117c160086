package guard

import (
	"slices"
	"time"
)

// A read needs the answers of a majority, and most of a quiet group's packets are those questions and answers.
// So while its links are sound and its members punctual, a leader asks only the nearest majority. If an answer
// is late it asks the others too, and then asks everyone for a while. Whom it asks never decides whether a read
// is right: Confirmed counts only the answers.

const (
	// widePollsAfterMiss is how many polls go to every member after one has had to be widened.
	// So fewer than one poll in this many waits for a late member, too few to move the 99th percentile.
	widePollsAfterMiss = 200
	// pollSlack is how much longer than its round trip a member may take to answer.
	pollSlack = time.Millisecond
)

// readPolls is what a leader remembers of the polls that it has made for reads.
type readPolls struct {
	last       time.Duration // the mark of the last
	lastNarrow time.Duration // that of the last which went to a majority alone, until it is widened
	patience   time.Duration // how long that may take
	wideLeft   int
}

// PollForRead is Poll, but may ask only a majority. The caller must call Chase in every
// turn until the mark is confirmed.
func (l *Leadership) PollForRead() time.Duration {
	p, mark := &l.readPolls, l.node.nextStamp()
	if mark == p.last {
		return mark // no heartbeat has left since the last call
	}
	p.last, p.wideLeft = mark, max(0, p.wideLeft-1)
	var nearest []*member
	if p.wideLeft == 0 && !slices.ContainsFunc(l.others, func(m *member) bool { return m.gaps.losing }) {
		nearest = l.nearestMajority(make([]*member, 0, 4))
	}
	if len(nearest) == 0 {
		return l.Poll()
	}
	for _, m := range nearest {
		m.hurry = true
	}
	// A quarter of the round trip may pass before the question leaves.
	p.lastNarrow, p.patience = mark, nearest[len(nearest)-1].roundTrip*5/4+pollSlack
	return mark
}

// nearestMajority appends supporters, nearest first, until they would confirm a read. It returns nil if all would not.
func (l *Leadership) nearestMajority(chosen []*member) []*member {
	isChosen := func(m *member) bool { return slices.Contains(chosen, m) }
	for !l.confirming(isChosen) {
		var next *member
		for _, m := range l.others {
			if !isChosen(m) && l.members.IsVoter(m.ID) && l.Supporting(m.ID) && (next == nil || m.roundTrip < next.roundTrip) {
				next = m
			}
		}
		if next == nil {
			return nil
		}
		chosen = append(chosen, next)
	}
	return chosen
}

// Chase takes the oldest mark of PollForRead that is not yet confirmed, and asks every member if it is overdue.
func (l *Leadership) Chase(mark time.Duration) {
	p, n := &l.readPolls, l.node
	if mark > p.lastNarrow {
		return
	}
	if due := mark + p.patience; n.now < due {
		n.WakeBy(due)
		return
	}
	p.lastNarrow, p.wideLeft = 0, widePollsAfterMiss
	l.Poll()
}

// WakeBy asks for a turn by a time. The request lapses when any turn begins.
func (n *Node) WakeBy(due time.Duration) {
	if n.chaseAt == 0 || due < n.chaseAt {
		n.chaseAt = due
	}
}
