package mover

import (
	"bytes"
	"math"
	"time"

	"github.com/tarrow/holdfast/internal/kv"
)

// maxJournalLead is by how many bytes the journal may outgrow what the first pass has sent.
const maxJournalLead = 256 << 20

// progress tells whether a move is getting anywhere.
type progress struct {
	at time.Duration // when it last did

	furthest   []byte
	mostListed int64 // that the journal may have by now
	leastLeft  int64
	mostStaged int // of any migration batch since the last that got further
}

func newProgress(now time.Duration) progress { return progress{at: now, leastLeft: math.MaxInt64} }

// note takes a migration batch that the target has. The journal has no end, so there only gaining on it counts.
func (p *progress) note(batch *kv.MigrationBatch, now time.Duration) {
	switch {
	case batch.To.InJournal() && batch.Left < p.leastLeft:
		p.leastLeft, p.mostStaged, p.at = batch.Left, 0, now
	case !batch.To.InJournal() && bytes.Compare(batch.To, p.furthest) > 0:
		if p.furthest == nil {
			p.mostListed = batch.Left + maxJournalLead
		}
		p.furthest, p.mostListed = bytes.Clone(batch.To), p.mostListed+int64(batch.Size())
		if batch.Left <= p.mostListed {
			p.mostStaged, p.at = 0, now
		}
	}
}

// notePiece takes the offset at which a piece that the target has ends.
func (p *progress) notePiece(end int, now time.Duration) {
	if end > p.mostStaged {
		p.mostStaged, p.at = end, max(p.at, now)
	}
}
