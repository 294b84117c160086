package replica

// AbandonOwnEntries is a replica's last act, once its machine has been found frozen (guard/freeze.go).
//
// A leader that is restored with its memory goes on in its term until then, and so may fill an index for the second time.
// Raft takes two entries of one index and term to be the same, so no later leader would replace such an entry. The
// replica therefore cuts from its log whatever it made itself and has not seen committed.
func (r *Replica) AbandonOwnEntries() {
	last, voters := r.log.last(), len(r.members.Voters)
	if last.Term != r.Leader.ledTerm || last.Index <= r.commit || r.installing || voters == 1 {
		return
	}
	// Clients may have been answered for some of those, by early commit. So the log counts as one that has lost
	// something, unless every other voter must hold them too.
	r.vote.Suspect, r.vote.Blank = true, r.vote.Blank || r.members.Quorum() < voters
	kept := max(r.commit, r.Leader.firstOwn-1)
	term, _ := r.log.Term(kept) // the log is never trimmed beyond its commit index
	r.save(Write{Prev: Position{Term: term, Index: kept}, Truncates: true})
}
