package session

import (
	"iter"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/gateway/compat"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/resp"
)

const (
	// WriteBytes is about the size of an Output, unless it is one larger reply.
	WriteBytes = 64 << 10

	// Refusals in a row are held back for twice as long each time, so that a
	// client that retries at once cannot overload the node.
	firstRefusalDelay = time.Millisecond
	// MaxRefusalDelay ends that doubling.
	MaxRefusalDelay = 128 * time.Millisecond
)

// Output is the next replies that are to be sent. Its methods do not touch the session, so they may run beside it.
type Output struct {
	// Delay is how long the driver must wait before it sends them.
	Delay time.Duration
	// Held is the memory that they are charged until Sent.
	Held int

	first *request
}

// HasReplies reports whether TakeReplies may be called.
func (s *Session) HasReplies() bool { return !s.sending && s.firstIsAnswered() }

// AwaitsExec reports whether the replies are only those before the EXEC of a transaction that came all at
// once, and is now running. Its client needs none of them sooner, so the driver may send them all together.
func (s *Session) AwaitsExec() bool {
	r := s.first
	for r != nil && r.state == answered && r.Queuing && r.arrived == s.last.arrived {
		r = r.next
	}
	return r != nil && r.IsTransaction && r.state == started
}

// TakeReplies cuts about one buffer's worth of replies off the outbox. No more can be taken before Sent.
func (s *Session) TakeReplies() Output {
	out, size, allRefused := Output{first: s.first}, 0, true
	for more := true; more; {
		r := s.first
		refusal := r.refusal()
		switch r.final = s.client.Reword(&r.Place, compat.Reply{Text: r.reply, Refusal: refusal, Followed: r.next != nil, MidInput: s.midInput}, s.now); {
		case s.withholds(r):
			r.final = nil
		case r.completesJob:
			r.final = compat.ExcuseJob(r.final, !r.scripted && isTransient(r.final))
		}
		allRefused = allRefused && refusal != nil // however it is worded
		size, out.Held, s.first = size+len(r.reply), out.Held+requestOverhead+len(r.reply), r.next
		if more = s.firstIsAnswered() && size+len(s.first.reply) <= WriteBytes; !more {
			r.next = nil
		}
	}
	if s.first == nil {
		s.last = nil
	}
	s.sending, out.Delay = true, s.delayFor(out.first, allRefused)
	return out
}

func (o *outbox) delayFor(oldest *request, allRefused bool) time.Duration {
	if !allRefused {
		// Halving, not clearing, so that an odd success does not allow a new burst of retries.
		if o.refusalDelay /= 2; o.refusalDelay < firstRefusalDelay {
			o.refusalDelay = 0
		}
		return 0
	}
	// The jitter takes clients that were refused together out of step.
	delay := o.refusalDelay - o.host.Jitter(o.refusalDelay/2)
	o.refusalDelay = min(max(2*o.refusalDelay, firstRefusalDelay), MaxRefusalDelay)
	return max(0, min(delay, o.timeLeft(oldest)))
}

// Sent says that the driver is done with an Output, and whether all of it was written. The Output must not be used again.
func (s *Session) Sent(out Output, delivered bool, now time.Duration) {
	s.setTime(now)
	s.sending = false
	s.replies.Add(-out.Held)
	if len(out.first.reply) > WriteBytes {
		s.largeReplies--
	}
	for next := out.first; next != nil; {
		r := next
		if next = r.next; r.ends != nil && delivered {
			s.watches.End(r.ends, kv.IsNull(r.reply) || resp.ErrorWord(r.reply) != nil, s.now)
		}
		s.discard(r)
	}
}

// Encode returns the replies as the client must get them. It appends them to an empty buffer, unless
// they can be sent as they are. copied is the capacity that it used.
func (o Output) Encode(buffer []byte) (encoded []byte, copied int) {
	if r := o.first; len(r.final) > WriteBytes && resp.Kind(r.final[0]) == resp.Bulk {
		return r.final, 0 // it is alone, and the same in both protocols
	}
	for r := o.first; r != nil; r = r.next {
		buffer = resp.Convert(slices.Grow(buffer, len(r.final)), r.final, r.protocol)
	}
	return buffer, cap(buffer)
}

// ErrorWords yields the first word of each reply that is an error, and nil for each other reply.
func (o Output) ErrorWords() iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for r := o.first; r != nil && r.final != nil && yield(resp.ErrorWord(r.final)); r = r.next {
		}
	}
}
