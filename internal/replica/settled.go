package replica

// Settled reports whether the replica has released all that it knows to be committed, and would know as much after a crash.
func (r *Replica) Settled() bool {
	return r.Quiet() && r.savedCommit >= r.commit && r.released.Index >= r.commit
}

// FirstOwn is the index of the first entry of the leader's term.
func (l *Leader) FirstOwn() uint64 { return l.firstOwn }
