package session

import (
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/level"
)

// commit answers one of the calls as a group of the fifth level would.
func (d *driver) commit(call *Call) {
	machine, _ := kv.Open(kv.NewStoreAt(level.Fifth), time.Minute)
	result, err := machine.Apply(&call.Request)
	if err != nil {
		d.t.Fatal(err)
	}
	d.session.Complete(call, result.Reply, core.Answered, d.now)
	d.wait(0)
}

func TestATransactionsMessageFollowsEarlierWritesAndMessages(t *testing.T) {
	d := drive(t)
	d.send(Paused, "SET a 1", "MULTI", "SET b 1", "PUBLISH news first", "EXEC", "MULTI", "SET c 1", "PUBLISH news second", "EXEC")
	d.grantUntilParsed()
	writes := d.calls
	d.calls = nil
	d.commit(writes[2])
	d.commit(writes[1])
	if d.wait(StartWithin + time.Millisecond); len(d.calls) != 0 {
		t.Fatalf("%q was sent before the first write had committed", d.calls[0].Request.Body)
	}
	if d.commit(writes[0]); len(d.calls) != 1 {
		t.Fatalf("the messages were sent in %d calls", len(d.calls))
	}
	if _, rest, _ := strings.Cut(string(d.calls[0].Request.Body), "first"); !strings.Contains(rest, "second") {
		t.Errorf("the messages were sent as %q", d.calls[0].Request.Body)
	}
	d.complete(always("+OK"))
	d.output()
	d.expectNothingHeld()
}

// A retry of the first read could find what the write has done.
func TestAReadIsNotRefusedIfALaterWriteMayHaveRun(t *testing.T) {
	for _, wait := range []time.Duration{0, AnswerWithin} {
		d := drive(t)
		d.send(NeedsInput, "GET k", "DEL k", "GET k")
		d.wait(wait)
		d.complete(always("-UNKNOWN"))
		d.expect("-UNKNOWN -UNKNOWN -TRYAGAIN")
		d.expectNothingHeld()
	}
}

func TestNothingRunsBehindAWaitWhoseClientHasClosed(t *testing.T) {
	for command, reply := range map[string]string{"BLPOP urgent 0.5": "+", "XREAD BLOCK 0 STREAMS x $": "*0"} {
		d := parkedDriver(t, Paused, command, "LPOP jobs")
		d.hungUp = true
		d.wait(checkBlockedEvery / 2)
		d.complete(always(reply))
		if d.parse(Ended); len(d.calls) != 0 {
			t.Errorf("behind %s, the pop has run", command)
		}
	}
}

func TestAWaitEndsWithANullOnlyIfALastLookFindsNothing(t *testing.T) {
	for looked, want := range map[string]string{"+": "*-1", "-CLUSTERDOWN": "-CLUSTERDOWN", ":1": "+element"} {
		d := parkedDriver(t, NeedsInput, "BLPOP jobs 4")
		d.wait(4 * time.Second)
		d.expect("")
		d.complete(always(looked))
		d.complete(always("+element"))
		d.expect(want)
		d.expectNothingHeld()
	}
}
