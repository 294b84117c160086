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
	mostStaged int // of any parcel since the last that got further
}

func newProgress(now time.Duration) progress { return progress{at: now, leastLeft: math.MaxInt64} }

// note takes a parcel that the target has. The journal has no end, so there only gaining on it counts.
func (p *progress) note(parcel *kv.Parcel, now time.Duration) {
	switch {
	case parcel.To.InJournal() && parcel.Left < p.leastLeft:
		p.leastLeft, p.mostStaged, p.at = parcel.Left, 0, now
	case !parcel.To.InJournal() && bytes.Compare(parcel.To, p.furthest) > 0:
		if p.furthest == nil {
			p.mostListed = parcel.Left + maxJournalLead
		}
		p.furthest, p.mostListed = bytes.Clone(parcel.To), p.mostListed+int64(parcel.Size())
		if parcel.Left <= p.mostListed {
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
