package wal

// BlankRun is the life of a log that began empty, until a leader proves one of its replicas.
//
// Such a run is no evidence against the disk that the node had before, which may only have been
// unmounted. A blank replica counts in no quorum but one of all the voters, so the others hold
// whatever it acknowledged. The seal therefore keeps the count of syncs that the run found. It takes
// the run's epoch, so it no longer vouches for the earlier disk, but still shows an older copy to be old.
// Package guard keeps the run's count from the peers for the same reason.
type BlankRun struct {
	Sequence uint64
}

// sealed returns what the seal should say of a log that has reached a mark. The run may be nil.
func (b *BlankRun) sealed(reached Mark) Mark {
	if b != nil {
		reached.Sequence = b.Sequence
	}
	return reached
}

// endsBlankRun reports whether a record holds something that the other voters may not.
func (r record) endsBlankRun() bool {
	hasVote := r.kind == recordVote || r.kind == recordEntries
	return r.kind == recordRemoval || hasVote && !r.VoteState.Blank
}

// Blank reports whether the log is still in its blankRun.
func (p *Replay) Blank() bool {
	for _, log := range p.Groups {
		if !log.Vote.Blank {
			return false
		}
	}
	return len(p.Removals) == 0
}
