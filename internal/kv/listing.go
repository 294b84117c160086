package kv

// SCAN and DBSIZE look at no key by name, so they would not notice a loan. They must not wait for a moment with no loan
// either, which may never come. Such a read therefore waits only for the loans that are older than itself, whose commands
// may have been answered. A later loan's command is concurrent with it, so it may see those keys as they were when they were lent.

// Listing is how far such a read has got. It stays with the read through every queue.
type Listing struct {
	// firstLater is the number of the first loan that began after the read did. It is zero until the read has run beside a loan.
	firstLater uint64
	// ByLogClock says that an entry has moved the log's clocks since the read began, so that it may judge deadlines by those.
	// That takes the place of running it in the log, where it would have to do the same work on every replica and could not wait.
	ByLogClock bool
}

// MissesLentKeys reports whether the request is such a read.
func (r *Request) MissesLentKeys() bool {
	name, _ := cutItem(r.Body)
	return string(name) == "scan" || string(name) == "dbsize"
}

// HasOlderLoan reports whether a read must wait. Ask before each of its runs, since a slot may have brought loans along.
func (m *Machine) HasOlderLoan(read *Request, l *Listing) bool {
	if !m.HasLentKeys() || !read.MissesLentKeys() {
		return false
	}
	if l.firstLater == 0 {
		l.firstLater = m.loans.lastNumber + 1
	}
	for _, open := range m.loans.open {
		if !open.isOutcome && open.number < l.firstLater {
			return true
		}
	}
	return false
}
