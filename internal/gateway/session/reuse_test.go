package session

import (
	"bytes"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/resp"
)

// churn has another session use all the spares.
func churn(beside *driver) {
	d := drive(beside.t)
	d.spares = beside.spares
	d.wait(time.Hour)
	for range 10 {
		d.send(NeedsInput, "SET other 1", "SET another 2", "PING")
		d.complete(always("+OK"))
		d.expect("+OK +OK +PONG")
	}
	d.expectNothingHeld()
}

// The node's loop still has the write's expiry, and the batch still lists the request.
func TestARequestThatWasAnsweredForBeingLateIsNotUsedAgain(t *testing.T) {
	d := drive(t)
	d.send(NeedsInput, "SET k 1")
	expiry := d.calls[0].Request.Expiry
	last := expiry.Grant(core.Deadline)
	d.send(NeedsInput, "SET k 2")
	d.wait(AnswerWithin)
	d.expect("-UNKNOWN -TRYAGAIN")
	churn(d)
	if again := expiry.Grant(core.Deadline); again != last {
		t.Fatalf("the write expired at the age of %v, and now does at %v", last, again)
	}
	d.send(NeedsInput, "INCR k")
	d.complete(always("+OK"))
	d.complete(always(":2"))
	d.expect(":2")
	d.expectNothingHeld()
}

func TestOthersLeaveTheBeginningOfACommandAlone(t *testing.T) {
	command := resp.AppendCommand(nil, "SET", "mine", "value")
	for cut := 1; cut < len(command); cut++ {
		d, buffer := drive(t), bytes.Clone(command)
		d.session.Receive(buffer[:cut], d.now)
		d.parse(NeedsInput)
		clear(buffer[:cut]) // as the driver's next read does
		churn(d)
		d.session.Receive(buffer[cut:], d.now)
		d.parse(NeedsInput)
		if clear(buffer); len(d.calls) != 1 || !bytes.HasSuffix(d.calls[0].Request.Body, []byte("mine\x05value")) {
			t.Fatalf("cut after %d bytes, the command made the calls %v", cut, d.calls)
		}
	}
}

func TestAPlainRequestAllocatesOnlyItsBodyAndItsKeys(t *testing.T) {
	for _, command := range [][]string{{"GET", "k"}, {"ONCE", "01920f3a-7b1c-7d2e-8f40-123456789abc", "SET", "k", "v"}} {
		d, input, output := drive(t), resp.AppendCommand(nil, command...), make([]byte, 0, 100)
		s := d.session
		once := func() {
			s.Receive(input, d.now)
			s.Parse(d.now)
			s.Advance(d.now)
			s.Complete(d.calls[0], replyOK, core.Answered, d.now)
			out := s.TakeReplies()
			out.Encode(output)
			s.Sent(out, true, d.now)
			d.calls = d.calls[:0]
		}
		if count := testing.AllocsPerRun(100, once); count > 2 {
			t.Errorf("%s took %v allocations", command, count)
		}
	}
}
