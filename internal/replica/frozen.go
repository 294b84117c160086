package replica

// A leader that is restored with its memory goes on in its term until it finds that out (guard/freeze.go), and so may
// fill an index for the second time. Raft takes two entries of one index and term to be the same, so no later leader
// would replace such an entry. The replica must cut it from its log.
//
// But a machine that was only frozen must keep every entry for which a client may have been answered. So it cuts only
// those that it made after its wall clock leapt, and meanwhile its copy counts for no early commit.

// wallLeap is a leap of the wall clock that may have been the end of a freeze.
type wallLeap struct {
	unsettled bool
	index     uint64 // where the log ended then
}

// WallLeapt records such a leap.
func (r *Replica) WallLeapt() {
	if !r.leap.unsettled {
		r.leap = wallLeap{unsettled: true, index: r.log.last().Index}
	}
}

// LeapSettled records that the leap has shown no freeze.
func (r *Replica) LeapSettled() { r.leap = wallLeap{} }

// AbandonOwnEntries is the last act of a replica whose machine was frozen. One that is known to have been restored has lost
// writes in any case, and so cuts all of its own that it has not seen committed.
func (r *Replica) AbandonOwnEntries(restored bool) {
	last, kept := r.log.last(), max(r.commit, r.Leader.firstOwn-1)
	if !restored {
		kept = max(kept, r.leap.index)
	}
	if !restored && !r.leap.unsettled || last.Term != r.Leader.ledTerm || last.Index <= kept || r.installing {
		return
	}
	term, _ := r.log.Term(kept) // the log is never trimmed beyond its commit index
	r.save(Write{Prev: Position{Term: term, Index: kept}, Truncates: true})
}
