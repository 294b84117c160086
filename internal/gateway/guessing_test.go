package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/auth"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/knownbug"
)

// A right password is answered at once, so a guesser need not wait to be told that one is wrong.
func TestAGuesserThatHangsUpGetsNoMoreGuesses(t *testing.T) {
	const guesses = 1000
	onFakeClock(t, Options{Users: auth.WithPassword("secret")}, func(t *testing.T, _ *backend, g *Gateway, _ *client) {
		g.options.MaxClients = DefaultMaxClients // pipes need no files
		began := time.Now()
		for i := range guesses {
			connect(t, g).sendAndStart(fmt.Sprint("AUTH guess", i)).Close()
		}
		reply := connect(t, g).send("AUTH secret").next()
		var symptom error
		if took := time.Since(began); reply == "OK" && took < auth.WrongPasswordDelay {
			symptom = fmt.Errorf("one address found the password at guess %d, after %v", guesses+1, took)
		}
		knownbug.Expect(t, "K99", symptom)
	})
}

// A client may send its first command right behind its password, and a write may need all of its time.
func TestAGuesserCostsNoTimeToAClientAtItsAddress(t *testing.T) {
	onFakeClock(t, Options{Users: auth.WithPassword("secret")}, func(t *testing.T, b *backend, g *Gateway, c *client) {
		g.options.MaxClients = DefaultMaxClients // pipes need no files
		for i := range 100 {
			connect(t, g).sendAndStart(fmt.Sprint("AUTH guess", i)).Close()
		}
		delayFirstCall(b, core.Deadline-time.Millisecond)
		began := time.Now()
		if c.send("AUTH secret", "INCR n").expect("OK", "1"); time.Since(began) >= promised {
			t.Errorf("the write took %v", time.Since(began))
		}
	})
}
