package importer

// Holdfast times a relative TTL by a clock that has no date, so the deadline that it reports is an estimate, which moves
// by some milliseconds. When it is the source, such a move must not pass for a change.

// estimateSlack is how far, in milliseconds, a copy's deadline may be from that estimate.
const estimateSlack = 250

// nearest gives the copy's deadline if the source's may be another estimate of it.
func nearest(have, want int64) int64 {
	if have != 0 && want != 0 && max(have-want, want-have) <= estimateSlack {
		return have
	}
	return want
}

// alignDeadlines applies nearest to a key and to each of its fields. A large hash is kept in dir.
func (w *rewrite) alignDeadlines(dir string) error {
	have, want := w.have, w.want
	want.deadline = nearest(have.deadline, want.deadline)
	if have.items.lastToLive == nil || want.items.lastToLive == nil {
		return nil
	}
	aligned := value{kind: want.kind, deadline: want.deadline, flaw: want.flaw, unread: want.unread}
	have.items.sortByName()
	want.items.sortByName()
	for p := range join(have.items.cursor(), want.items.cursor()) {
		if p.wanted {
			p.want.deadline = nearest(p.have.deadline, p.want.deadline)
			aligned.add(p.want, dir)
		}
	}
	err := want.failure()
	want.discard()
	*want = aligned
	return err
}
