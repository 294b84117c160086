package link

import (
	"encoding/binary"
	"math/bits"
	"time"
)

// arrivals records which packet numbers have come from a peer. It is both the
// replay window (a ring of words, as in RFC 6479) and the source of
// acknowledgements, which quote its words. A word says as much about 64
// scattered losses as about none, so loss and reordering do not swell them.
type arrivals struct {
	words   [windowWords]uint64
	quotes  [windowWords]uint8 // how many more acknowledgements should quote each word
	top     uint64             // the newest word
	bottom  uint64             // no word below it needs quoting
	timings [maxTimings]timing
	timed   int

	// untoldAt is when each word last changed, or zero if it has since been quoted on the direct link.
	untoldAt [windowWords]time.Duration
	quoted   []uint64 // the words of the last acknowledgement

	unreported int // packets since the last acknowledgement
	dueAt      time.Duration
	scatter    bool // the next acknowledgement goes by several paths
}

// timing is when one packet arrived.
type timing struct {
	number uint64
	at     time.Duration
}

const (
	windowWords = 256 // 16,384 packets
	maxTimings  = 6
	// timesQuoted repeats each word, so that a lost acknowledgement does not
	// pass for lost data.
	timesQuoted = 4
	ackEvery    = 16
	ackDelay    = 2 * time.Millisecond
	// wordsRequoted is how far back a peer that hears nothing is told again.
	wordsRequoted = 8
)

// admit records a packet, unless it was seen before or is too old to tell.
func (a *arrivals) admit(now time.Duration, number uint64) bool {
	if !a.mark(number) {
		return false
	}
	a.untoldAt[number/64%windowWords] = now
	if a.timed < maxTimings {
		a.timings[a.timed] = timing{number, now}
		a.timed++
	}
	if a.unreported++; a.unreported >= ackEvery {
		a.ackBy(now)
	}
	return true
}

// mark sets a packet's bit, and reports whether it was clear.
func (a *arrivals) mark(number uint64) bool {
	word, bit := number/64, uint64(1)<<(number%64)
	for w := a.top + 1; w <= min(word, a.top+windowWords); w++ {
		a.words[w%windowWords], a.quotes[w%windowWords], a.untoldAt[w%windowWords] = 0, 0, 0
	}
	a.top = max(a.top, word)
	if word < a.oldest(windowWords) || a.words[word%windowWords]&bit != 0 {
		return false
	}
	a.words[word%windowWords] |= bit
	a.quotes[word%windowWords] = timesQuoted
	a.bottom = max(min(a.bottom, word), a.oldest(windowWords))
	return true
}

// missing returns the share of the last few packet numbers that have not arrived, from the oldest of them that has.
func (a *arrivals) missing() float64 {
	newest := a.words[a.top%windowWords]
	unused := bits.LeadingZeros64(newest)
	recent := uint32((newest<<unused | a.words[(a.top-1)%windowWords]>>(64-unused)) >> 32)
	span := 32 - bits.TrailingZeros32(recent)
	return float64(span-bits.OnesCount32(recent)) / float64(max(span, 1))
}

// oldest returns the first of the newest count words.
func (a *arrivals) oldest(count uint64) uint64 { return a.top - min(a.top, count-1) }

func (a *arrivals) ackBy(deadline time.Duration) { a.dueAt = min(a.dueAt, deadline) }

// answerProbe prepares for a peer that may have missed the last acknowledgements.
func (a *arrivals) answerProbe() {
	a.scatter = true
	a.bottom = min(a.bottom, a.oldest(wordsRequoted))
	for w := a.oldest(wordsRequoted); w <= a.top; w++ {
		a.quotes[w%windowWords] = max(a.quotes[w%windowWords], 1)
	}
}

// worthQuoting says whether a packet that is leaving anyway should carry an
// acknowledgement.
func (a *arrivals) worthQuoting() bool { return a.dueAt != never || a.quotes[a.top%windowWords] > 0 }

// appendAck appends an acknowledgement that quotes at most maxWords words:
//
//	lateness clock top count (age-of-number age-in-time)... count (age-of-word word:8)...
//
// If that leaves news untold, the next one is due at once.
func (a *arrivals) appendAck(b []byte, now, clock, lateness time.Duration, maxWords int) []byte {
	b = binary.AppendUvarint(appendDuration(appendDuration(append(b, frameAck), lateness), clock), a.top)
	b = append(b, byte(a.timed))
	for _, t := range a.timings[:a.timed] {
		b = appendDuration(binary.AppendUvarint(b, a.top*64+63-t.number), now-t.at)
	}
	a.timed, a.unreported, a.dueAt, a.scatter = 0, 0, never, false
	a.quoted = a.quoted[:0]

	news := 0
	for w := a.bottom; w <= a.top; w++ {
		if a.quotes[w%windowWords] == timesQuoted {
			news++
		}
	}
	if news > maxWords {
		a.dueAt = now
	}
	countAt, repeats := len(b), maxWords-news
	b = append(b, 0)
	for w := a.bottom; w <= a.top && int(b[countAt]) < maxWords; w++ {
		left := &a.quotes[w%windowWords]
		if *left == 0 || *left < timesQuoted && repeats <= 0 {
			continue
		}
		if *left < timesQuoted {
			repeats--
		}
		*left--
		a.quoted = append(a.quoted, w)
		b[countAt]++
		b = binary.LittleEndian.AppendUint64(binary.AppendUvarint(b, a.top-w), a.words[w%windowWords])
	}
	for a.bottom < a.top && a.quotes[a.bottom%windowWords] == 0 {
		a.bottom++
	}
	return b
}
