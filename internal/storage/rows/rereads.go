package rows

// After a crash the log is applied again, and each change first reads its key from a cold disk. That
// costs a read only if the key existed, and only the first time. So the pool counts such keys, in
// rounds, and the store makes its data durable at the end of each round.

// blockBytes is how much the store reads at once.
const blockBytes = 4 << 10

// Rereads is about how many reads of the disk it would take to make this round's changes again.
func (p *Pool) Rereads() int64 { return p.rereads.Load() }

// NextRound starts the count again.
func (p *Pool) NextRound() {
	p.round.Add(1)
	p.rereads.Store(0)
}

// countReread takes the row of a key that is about to change, or nil. It returns the mark for the changed row.
func (t *Table) countReread(r row) (mark byte) {
	round := t.pool.round.Load()
	if t.round != round {
		t.round, t.rereads = round, 0
	}
	mark = byte(round%255) + 1
	everyBlock := t.extent == whole && t.rereads > t.bytes[lasting]/blockBytes
	if r != nil && r.is(foundAt) && r[roundAt] != mark && !everyBlock {
		t.rereads++
		t.pool.rereads.Add(1)
	}
	return mark
}
