package session

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/core"
)

// starving is a driver whose process may come to be short of processor time.
type starving struct {
	*driver
	allowed time.Duration
}

func (s *starving) TimeAllowed() time.Duration { return s.allowed }

// expectUnknownAtExpiry plays a loop that makes an attempt at the last call, and then stalls. It wants the
// session's own answer in time, but only once that attempt has expired. No attempt may follow.
func (d *driver) expectUnknownAtExpiry(arrived time.Duration) {
	d.t.Helper()
	call := d.calls[len(d.calls)-1]
	expiry := call.Arrived + call.Request.Expiry.Grant(core.ShortDeadline)
	d.wait(expiry - 1 - d.now)
	d.expect("")
	d.wait(1)
	d.expect("-UNKNOWN")
	if later := call.Arrived + call.Request.Expiry.Grant(core.Deadline); later > d.now || d.now > arrived+AnswerWithin {
		d.t.Errorf("the answer came at %v, and a later attempt expires at %v", d.now, later)
	}
}

func TestTheSessionSaysUnknownOnlyOnceAWriteHasExpired(t *testing.T) {
	t.Run("it shares a batch with a much later one", func(t *testing.T) {
		d := drive(t)
		arrived := d.now
		d.send(NeedsInput, "SET k 1")
		d.send(NeedsInput, "SET k 2")
		d.wait(StartWithin - time.Millisecond)
		d.send(NeedsInput, "SET k 3")
		d.complete(always("+OK"))
		d.expect("+OK")
		d.expectUnknownAtExpiry(arrived)
	})
	for _, command := range []string{"SET k 1", "FLUSHALL", "ONCE 01920f3a-7b1c-7d2e-8f40-123456789abc BLPOP k 0"} {
		for _, allowed := range [][2]time.Duration{{AnswerWithin, LeastAllowed}, {LeastAllowed, LeastAllowed}} {
			t.Run(command, func(t *testing.T) {
				d := drive(t)
				host := &starving{d, allowed[0]}
				d.session = New(host, d, Options{AllowFlushAll: true}, d.now)
				d.send(NeedsInput, command)
				host.allowed = allowed[1]
				d.expectUnknownAtExpiry(d.now)
			})
		}
	}
}
