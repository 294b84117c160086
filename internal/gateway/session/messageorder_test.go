package session

import (
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/resp"
)

// publisher is a session whose calls all run on one machine, which no leader sends on for.
type publisher struct {
	*driver
	machine *kv.Machine
	tickets uint64
}

func newPublisher(t *testing.T, commands ...string) *publisher {
	machine, _ := kv.Open(kv.NewStoreAt(level.Newest), time.Minute)
	p := &publisher{driver: drive(t), machine: machine}
	var input []byte
	for _, command := range commands {
		input = resp.AppendCommand(input, strings.Fields(command)...)
	}
	p.session.Receive(input, p.now)
	p.advanceInput()
	return p
}

// advanceInput parses as much as the session takes, and grants it all the memory that it wants.
func (p *publisher) advanceInput() {
	for progress := HasMore; progress == HasMore || p.session.Paused() && p.session.wait.reason == forMemory; {
		if p.session.Paused() {
			p.account.granted = true
			p.wait(0)
		}
		progress = p.session.Parse(p.now)
	}
	p.wait(0)
}

func (p *publisher) apply(req kv.Request) kv.Result {
	p.tickets++
	req.ID = kv.InternalID(0, 1, p.tickets)
	result, err := p.machine.Apply(&req)
	if err != nil {
		p.t.Fatal(err)
	}
	return result
}

// runNewest answers the last call that was made, and returns it.
func (p *publisher) runNewest() kv.Request {
	last := len(p.calls) - 1
	call, req := p.calls[last], p.calls[last].Request
	p.calls = p.calls[:last]
	p.session.Complete(call, p.apply(req).Reply, core.Answered, p.now)
	p.wait(0)
	return req
}

// deliver posts the plain channels' backlog, and returns those messages.
func (p *publisher) deliver() (messages string) {
	excerpt, _ := kv.ReadExcerpt(p.apply(kv.ReadBacklog(0, 0)).Reply)
	for _, post := range p.apply(excerpt.Delivery(0)).Posts {
		messages += string(post.Body)
	}
	return messages
}

func publishingIn(key, text string) string {
	return "MULTI,SET " + key + " 1,PUBLISH news " + text + ",EXEC"
}

func TestAWritePublishesOnlyInItsTurn(t *testing.T) {
	p := newPublisher(t, strings.Split("SET a 1,"+publishingIn("b", "first")+","+publishingIn("c", "second")+",SET c 2", ",")...)
	p.runNewest()
	if p.runNewest(); len(p.calls) != 1 || p.deliver() != "" {
		t.Fatalf("before the first write had committed, %d calls were left, or a message was queued", len(p.calls))
	}
	p.runNewest()
	if first, second := p.runNewest(), p.runNewest(); len(first.After) > 0 || len(second.After) == 0 {
		t.Errorf("the writes follow the messages %x and %x", first.After, second.After)
	}
	if _, rest, _ := strings.Cut(p.deliver(), "first"); !strings.Contains(rest, "second") || len(p.calls) > 0 {
		t.Errorf("the first message was followed by %q, and %d calls are left", rest, len(p.calls))
	}
	p.output()
	p.expectNothingHeld()
}

func TestAWriteThatWasPutOffIsRefusedInTime(t *testing.T) {
	p := newPublisher(t, strings.Split("SET a 1,"+publishingIn("b", "text"), ",")...)
	p.runNewest()
	p.wait(AnswerWithin)
	p.expect("-UNKNOWN +OK +QUEUED +QUEUED -TRYAGAIN")
	p.complete(always("+OK"))
	p.send(NeedsInput, "PUBLISH news text") // which waits for every batch
	p.complete(always("+OK"))
	p.expect(":0")
	p.expectNothingHeld()
}

func TestAPublishWaitsForItsConnectionsQueuedMessages(t *testing.T) {
	p := newPublisher(t, strings.Split(publishingIn("b", "first")+",PUBLISH news second", ",")...)
	for range 1 + quickAwaits {
		if req := p.runNewest(); req.IsPost() {
			t.Fatal("the PUBLISH has overtaken the transaction's message")
		}
	}
	p.deliver()
	p.wait(p.session.WakeAt() - p.now)
	p.runNewest()
	if req := p.runNewest(); !req.IsPost() {
		t.Errorf("the last call was %q", req.Body)
	}
	p.output()
	p.expectNothingHeld()
}
