package session

import (
	"fmt"
	"slices"
	"strings"
	"testing"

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
