package session

import (
	"testing"

	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/script"
)

func TestAScriptsOwnErrorRefusesNoOtherCommand(t *testing.T) {
	script.Load([]byte("return"), level.Newest) // so that the session need not pause to compile it
	for _, word := range []string{"TRYAGAIN", "CLUSTERDOWN"} {
		d := drive(t)
		d.send(NeedsInput, "EVAL return 1 {q}lock")
		d.send(NeedsInput, "INCR {q}n")
		d.complete(always("-" + word + " job 7 is held"))
		d.complete(always(":1"))
		d.expect("-" + word + " :1")

		d.send(NeedsInput, "INCR {q}n", "EVAL return 1 {q}lock")
		d.send(NeedsInput, "INCR {q}n")
		d.complete(always("*2\r\n:2\r\n-" + word + " job 7 is held"))
		d.complete(always(":3"))
		d.expect(":2 -" + word + " :3")
	}
}
