package link

import (
	"slices"
	"sort"
	"time"
)

// inbox reassembles a peer's messages, and lets each through once.
//
// The sender gives each message its own stretch of one endless line of bytes.
// Remembering which stretches have arrived finds duplicates of whole messages
// and of fragments alike, however a resend was cut up.
type inbox struct {
	seen         stretches
	partial      []assembly
	partialBytes int
}

type stretch struct{ from, to uint64 }

// stretches are in order, and neither touch nor overlap.
type stretches []stretch

// assembly is a message of which some fragments have arrived.
type assembly struct {
	start   uint64
	data    []byte
	missing uint64
	fedAt   time.Duration
}

// Only messages that the sender gave up on leave gaps and assemblies for good.
// At these bounds the oldest is written off, which can lose a message but never
// repeat one.
const (
	maxStretches    = 1 << 15
	maxAssemblies   = 1 << 14
	maxPartialBytes = 8 * MaxMessage
	assemblyLife    = 15 * time.Second
)

// mark records a stretch, and returns how many of its bytes are new.
func (all *stretches) mark(from, to uint64) (fresh uint64) {
	seen := *all
	first := sort.Search(len(seen), func(i int) bool { return seen[i].to >= from })
	merged, last := stretch{from, to}, first
	fresh = to - from
	for ; last < len(seen) && seen[last].from <= to; last++ {
		s := seen[last]
		fresh -= min(to, s.to) - max(from, s.from)
		merged = stretch{min(merged.from, s.from), max(merged.to, s.to)}
	}
	seen = slices.Replace(seen, first, last, merged)
	if len(seen) > maxStretches {
		seen[1].from = seen[0].from
		seen = seen[1:]
	}
	*all = seen
	return fresh
}

// gapsBelow returns the stretches before an end that have not been marked.
func (all stretches) gapsBelow(end uint64) (gaps []stretch) {
	var from uint64
	for _, s := range append(slices.Clip(all), stretch{end, end}) {
		if to := min(s.from, end); from < to {
			gaps = append(gaps, stretch{from, to})
		}
		from = s.to
	}
	return gaps
}

// add takes in a piece. It reports whether any of it was new, and returns the
// message that it completed, if any.
func (in *inbox) add(now time.Duration, p piece) (message []byte, fresh, complete bool) {
	from := p.start + uint64(p.offset)
	added := in.seen.mark(from, from+extent(p.data))
	if added == 0 {
		return nil, false, false
	}
	i := sort.Search(len(in.partial), func(i int) bool { return in.partial[i].start >= p.start })
	if i == len(in.partial) || in.partial[i].start != p.start {
		if p.whole() {
			return p.data, true, true
		}
		in.partial = slices.Insert(in.partial, i, assembly{start: p.start, data: make([]byte, p.total), missing: uint64(p.total)})
		in.partialBytes += int(p.total)
	}
	a := &in.partial[i]
	if len(a.data) != int(p.total) {
		return nil, false, false
	}
	copy(a.data[p.offset:], p.data)
	a.fedAt = now
	if a.missing -= added; a.missing > 0 {
		return nil, true, false
	}
	message = a.data
	in.discard(i)
	return message, true, true
}

func (in *inbox) discard(i int) {
	in.partialBytes -= len(in.partial[i].data)
	in.partial = slices.Delete(in.partial, i, i+1)
}

// trim writes off assemblies that are abandoned or beyond the bounds.
func (in *inbox) trim(now time.Duration) {
	for len(in.partial) > maxAssemblies || in.partialBytes > maxPartialBytes ||
		len(in.partial) > 0 && now-in.partial[0].fedAt > assemblyLife {
		in.discard(0)
	}
}
