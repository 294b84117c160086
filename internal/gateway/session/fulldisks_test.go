package session

import (
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/level"
)

func TestAPipelineOnFullDisksGetsTheRepliesOfItsRepeats(t *testing.T) {
	const once, refusal, value = "ONCE 00000000-0000-7000-8000-00000000000", "-OOM full\r\n", "$1\r\n2\r\n"
	machine, err := kv.Open(kv.NewStoreAt(level.Newest), time.Hour)
	if err != nil {
		t.Fatal(err)
	}
	d, full := drive(t), false
	serve := func(call *Call) string {
		var result kv.Result
		if full && call.Request.Write {
			result, err = machine.RefuseForSpace(&kv.Meter{Permitted: true}, 0, &call.Request, []byte(refusal))
		} else {
			result, err = machine.Apply(&call.Request)
		}
		if err != nil {
			t.Fatal(err)
		}
		return strings.TrimSuffix(string(result.Reply), "\r\n")
	}
	exchange := func(want string, commands ...string) {
		t.Helper()
		d.send(NeedsInput, commands...)
		for range 2 * len(commands) {
			d.complete(serve)
		}
		if got := d.output(); got != want {
			t.Errorf("%q got %q, want %q", commands, got, want)
		}
	}
	first, second, fresh := once+"1 INCR n", once+"2 INCR n", once+"3 INCR n"
	exchange(":1\r\n:2\r\n", first, second)
	full = true
	exchange(refusal+refusal, fresh, "INCR n")
	exchange(refusal+":2\r\n"+refusal+":1\r\n"+value, fresh, second, "INCR n", first, "GET n")
	exchange(value+value+refusal+refusal+":1\r\n"+value+":2\r\n", "GET n", "GET n", "INCR n", fresh, first, "GET n", second)
}
