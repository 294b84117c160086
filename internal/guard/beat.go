package guard

import (
	"time"

	"github.com/tarrow/holdfast/internal/wire"
)

// Beat is what one node tells another every Timing.Beat.
type Beat struct {
	// Stamp is the sender's clock. It never repeats, so it also orders beats.
	Stamp time.Duration
	// Echo is the newest Stamp from the receiver, and Held how long ago it came.
	Echo, Held time.Duration
	// Ask is the length of the promise that the sender wants. It is zero if the
	// sender does not hear the receiver, whose promise would then be of no use.
	Ask time.Duration
	// Farthest is the sender's longest round trip to a peer.
	Farthest time.Duration

	// Epoch names the sender's present run of promises to the receiver, or is
	// zero. The latest was for Length, and made on the beat stamped Granted.
	Epoch           uint64
	Granted, Length time.Duration

	// Wall is the sender's wall clock, in Unix microseconds.
	Wall int64
	// Synced is how far the sender's log has been synced. Witnessed is how far
	// the sender saw the receiver's get before the receiver last restarted.
	Synced, Witnessed uint64

	DiskOK, DiskFull bool
	// Hurry asks for a beat in return at once.
	Hurry bool
	// Lossy says that most of what the sender sends to the receiver is lost. Only
	// the links know, so the host sets it.
	Lossy bool
	// Heavy says that the sender has no better path than one with heavy loss.
	Heavy bool
}

// Append appends the beat's wire form.
func (b Beat) Append(to []byte) []byte {
	return wire.Append(to,
		uint64(b.Stamp), uint64(b.Echo), uint64(b.Held), uint64(b.Ask), uint64(b.Farthest),
		b.Epoch, uint64(b.Granted), uint64(b.Length),
		uint64(b.Wall), b.Synced, b.Witnessed, wire.Flags(b.DiskOK, b.DiskFull, b.Hurry, b.Lossy, b.Heavy))
}

// ReadBeat reads what Append wrote.
func ReadBeat(r *wire.Reader) (b Beat) {
	duration := func() time.Duration { return time.Duration(r.UpTo(uint64(-never))) }
	b.Stamp, b.Echo, b.Held, b.Ask, b.Farthest = duration(), duration(), duration(), duration(), duration()
	b.Epoch, b.Granted, b.Length = r.Uint(), duration(), duration()
	b.Wall, b.Synced, b.Witnessed = int64(r.Uint()), r.Uint(), r.Uint()
	r.Flags(&b.DiskOK, &b.DiskFull, &b.Hurry, &b.Lossy, &b.Heavy)
	return b
}
