package session

import "testing"

func TestAScriptsOwnErrorRefusesNoOtherCommand(t *testing.T) {
	for _, word := range []string{"-TRYAGAIN", "-CLUSTERDOWN"} {
		d := drive(t)
		sendScript := func() {
			d.send(Paused, "EVAL return 1 {q}lock")
			d.grantUntilParsed()
			d.parse(NeedsInput)
		}
		sendScript()
		d.send(NeedsInput, "INCR {q}n")
		sendScript()
		d.complete(always(word + " job 7 is held"))
		d.expect(word)

		// The second script is in a batch.
		d.send(NeedsInput, "INCR {q}n")
		d.complete(always("*2\r\n:1\r\n" + word + " job 7 is held"))
		d.complete(always(":2"))
		d.expect(":1 " + word + " :2")
	}
}
