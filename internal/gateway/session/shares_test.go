package session

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/auth"
	"github.com/tarrow/holdfast/internal/resp"
)

// driveAs logs in as a user whose entry in the users file has the given lines. There is one other.
func driveAs(t *testing.T, lines string) *driver {
	d := drive(t)
	d.setUser(lines)
	d.send(NeedsInput, "AUTH app pw")
	d.expect("+OK")
	return d
}

func (d *driver) setUser(lines string) {
	users, err := auth.ParseUsers([]byte("[[user]]\nname = 'app'\npasswords = ['" + auth.HashOf("pw").String() + "']\n" + lines))
	if err != nil {
		d.t.Fatal(err)
	}
	d.users.SetPassword("other")
	d.users.SetUsers(users)
}

func TestAUserIsSlowedToItsRate(t *testing.T) {
	d := driveAs(t, "rights = ['read', 'write']\nrate = 50")
	began, answered := d.now, 0
	for range 250 {
		d.session.Receive([]byte("INCR n\r\n"), d.now)
		for d.session.Parse(d.now) == Paused {
			d.wait(d.session.WakeAt() - d.now)
		}
		d.wait(0)
		answered += d.complete(always(":1"))
		d.expect(":1")
	}
	if took := d.now - began; answered != 250 || took < 4800*time.Millisecond || took > 5*time.Second {
		t.Errorf("%d commands took %v at 50 a second", answered, took)
	}
}

func TestACommandWhoseTurnIsTooFarOffIsRefusedWithThoseBehindIt(t *testing.T) {
	d := driveAs(t, "rights = ['read', 'write']\nrate = 1")
	d.send(Paused, "INCR n", "INCR n", "INCR n", "INCR n", "PING")
	d.complete(always(":1"))
	d.wait(d.session.WakeAt() - d.now)
	d.parse(NeedsInput)
	d.complete(always(":2"))
	d.expect(":1 :2 -TRYAGAIN -TRYAGAIN +PONG")
	d.expectNothingHeld()
}

func TestEveryCommandThatAsksAGroupCountsAgainstTheRate(t *testing.T) {
	for _, command := range []string{"KEYS *", "RANDOMKEY", "WATCH n"} {
		d := driveAs(t, "rights = ['read', 'write', 'scan']\nrate = 1")
		if d.send(Paused, "INCR n", command); d.session.wait.reason != forTime {
			t.Errorf("%s did not wait for its turn", command)
		}
	}
}

func TestAScriptWithRulesNamesItsUser(t *testing.T) {
	d := driveAs(t, "acl = '~k +@all'")
	d.send(Paused, "EVALSHA 0 1 k")
	d.grantUntilParsed()
	if d.parse(NeedsInput); !strings.Contains(string(d.calls[0].Request.Body), "app") {
		t.Errorf("the request was %q", d.calls[0].Request.Body)
	}
}

func TestBatchesAreNoHeavierThanTheGateAllows(t *testing.T) {
	d := driveAs(t, "rights = ['read', 'write']")
	d.session.Receive([]byte(strings.Repeat("INCR n\r\n", 300)), d.now)
	for d.session.Parse(d.now) == HasMore {
	}
	var sizes []int
	for d.wait(0); len(d.calls) > 0; {
		d.complete(func(call *Call) string {
			count := len(slices.Collect(call.Request.Parts()))
			if sizes, call.Journey.BatchWeight = append(sizes, count), 100; call.Request.User == 0 {
				t.Error("the call does not name its user")
			}
			return strings.TrimSpace(string(resp.AppendArray(nil, count)) + strings.Repeat(":1\r\n", count))
		})
	}
	if !slices.Equal(sizes, []int{firstBatchWeight, 100, 72}) {
		t.Errorf("the batches had %v commands", sizes)
	}
}

func TestAScatteredPipelineHasNoMoreCallsThanTheGateAllows(t *testing.T) {
	d := driveAs(t, "rights = ['read', 'write']")
	var pipeline []byte
	for i := range 300 {
		pipeline = fmt.Appendf(pipeline, "INCR key%d\r\n", i)
	}
	for d.session.Receive(pipeline, d.now); d.session.Parse(d.now) == HasMore; {
	}
	var counts []int
	for d.wait(0); len(d.calls) > 0; {
		counts = append(counts, len(d.calls))
		d.complete(func(call *Call) string {
			call.Journey.BatchWeight = 100
			return ":1"
		})
	}
	if !slices.Equal(counts, []int{firstBatchWeight / 4, 100, 100, 68}) {
		t.Errorf("the rounds had %v calls", counts)
	}
}

func TestABlockedCommandTakesNothingOnceItsKeyIsDenied(t *testing.T) {
	d := driveAs(t, "acl = '~jobs +@all'")
	d.send(NeedsInput, "BLPOP jobs 0")
	d.setUser("acl = '~other +@all'")
	d.complete(always(":1"))
	if d.expect("-NOPERM"); len(d.calls) > 0 {
		t.Error("it went on to pop")
	}
}
