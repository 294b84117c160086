package guard

import (
	"time"

	"github.com/tarrow/holdfast/internal/wire"
)

// Heartbeat is what one node tells another every Timing.Heartbeat.
type Heartbeat struct {
	// Stamp is the sender's clock. It never repeats, so it also orders heartbeats.
	Stamp time.Duration
	// Echo is the newest Stamp from the receiver, and Held how long ago it came.
	Echo, Held time.Duration
	// Ask is how long the sender wants to be supported. It is zero if the
	// sender does not hear the receiver, whose support would then be of no use.
	Ask time.Duration
	// Farthest is the sender's longest round trip to a peer.
	Farthest time.Duration

	// Epoch names the sender's present period of support for the receiver, or is
	// zero. The latest grant was for Length, and made on the heartbeat stamped Granted.
	Epoch           uint64
	Granted, Length time.Duration

	// Wall is the sender's wall clock, in Unix microseconds.
	Wall int64
	// Steady says that the sender has a steady time (steady.go), and Jump how far Wall is ahead of it.
	// Jump takes no room while it is zero.
	Steady bool
	Jump   time.Duration
	// Lag is how far the steady time is behind that of the sender's groups (lag.go). It too takes no room while it is zero,
	// as the caller must make it below level 5.
	Lag time.Duration
	// Synced is how far the sender's log has been synced, or zero if it is blank. Witnessed is how far
	// the sender saw the receiver's get before the receiver last restarted.
	Synced, Witnessed uint64
	// AsksRecord says that the sender's count has jumped, and asks for Recorded.
	AsksRecord bool
	// Recorded is how far an earlier process of the sender saw the receiver's log get, if HasRecord.
	// It is sent only when asked for.
	HasRecord bool
	Recorded  uint64

	DiskOK bool
	// Fullness travels as a flag for each degree.
	Fullness Fullness
	// Hurry asks for a heartbeat in return at once.
	Hurry bool
	// Lossy says that most of what the sender sends to the receiver is lost. Only
	// the links know, so the caller sets it.
	Lossy bool
	// HeavyLoss says that the sender has no better path than one with heavy loss.
	HeavyLoss bool
	// TakesPolls says that the sender reads the messages by which a follower confirms a read (termconfig.go).
	TakesPolls bool
	// Rests says that the sender would exchange fewer heartbeats (rest.go). It is false below level 4.
	Rests bool
	// ShortOfRoom says that the sender's disk is too full to take in slots. The caller sets it, from level 5.
	ShortOfRoom bool
}

// Append appends the heartbeat's wire form.
func (b Heartbeat) Append(to []byte) []byte {
	to = wire.Append(to,
		uint64(b.Stamp), uint64(b.Echo), uint64(b.Held), uint64(b.Ask), uint64(b.Farthest),
		b.Epoch, uint64(b.Granted), uint64(b.Length),
		uint64(b.Wall), b.Synced, b.Witnessed, wire.Flags(b.DiskOK, b.Fullness >= Full, b.Hurry, b.Lossy, b.HeavyLoss,
			b.Fullness >= NoRewrites, b.Fullness >= NoDeletions, b.Fullness >= NoEntries, b.AsksRecord, b.HasRecord, b.TakesPolls,
			b.Steady, b.Jump != 0, b.Rests, b.ShortOfRoom, b.Lag != 0))
	if b.HasRecord {
		to = wire.Append(to, b.Recorded)
	}
	if b.Jump != 0 {
		to = wire.Append(to, uint64(b.Jump))
	}
	if b.Lag != 0 {
		to = wire.Append(to, uint64(b.Lag))
	}
	return to
}

// ReadHeartbeat reads what Append wrote.
func ReadHeartbeat(r *wire.Reader) (b Heartbeat) {
	duration := func() time.Duration { return time.Duration(r.UpTo(uint64(-never))) }
	b.Stamp, b.Echo, b.Held, b.Ask, b.Farthest = duration(), duration(), duration(), duration(), duration()
	b.Epoch, b.Granted, b.Length = r.Uint(), duration(), duration()
	b.Wall, b.Synced, b.Witnessed = int64(r.Uint()), r.Uint(), r.Uint()
	var full, noRewrites, noDeletions, noEntries, jumped, lags bool
	r.Flags(&b.DiskOK, &full, &b.Hurry, &b.Lossy, &b.HeavyLoss, &noRewrites, &noDeletions, &noEntries, &b.AsksRecord, &b.HasRecord, &b.TakesPolls,
		&b.Steady, &jumped, &b.Rests, &b.ShortOfRoom, &lags)
	if b.HasRecord {
		b.Recorded = r.Uint()
	}
	if jumped {
		b.Jump = time.Duration(r.Uint())
	}
	if lags {
		b.Lag = time.Duration(r.Uint())
	}
	b.Fullness = fullnessOf(full, noRewrites, noDeletions, noEntries)
	return b
}
