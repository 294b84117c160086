package gateway

import (
	"fmt"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/auth"
	"github.com/tarrow/holdfast/internal/knownbug"
)

// If a right password were answered at once, a guesser need not wait to be told that one is wrong.
func TestAGuesserThatHangsUpGetsNoMoreGuesses(t *testing.T) {
	const guesses = 1000
	onFakeClock(t, Options{Users: auth.WithPassword("secret")}, func(t *testing.T, _ *backend, g *Gateway, _ *client) {
		g.options.MaxClients = DefaultMaxClients // pipes need no files
		began := time.Now()
		for i := range guesses {
			connect(t, g).sendAndStart(fmt.Sprint("AUTH guess", i)).Close()
		}
		reply := connect(t, g).send("AUTH secret").next()
		if took := time.Since(began); reply != "OK" || took != auth.WrongPasswordDelay {
			t.Errorf("at guess %d, the right password got %q after %v", guesses+1, reply, took)
		}
	})
}

func TestAClientThatRepeatsAnOldPasswordDelaysNobody(t *testing.T) {
	onFakeClock(t, Options{Users: auth.WithPassword("secret")}, func(t *testing.T, _ *backend, g *Gateway, c *client) {
		g.options.MaxClients = DefaultMaxClients // pipes need no files
		began := time.Now()
		for range 1000 {
			connect(t, g).sendAndStart("AUTH former").Close()
		}
		if c.send("AUTH secret").expect("OK"); time.Since(began) > 0 {
			t.Errorf("the right password waited %v", time.Since(began))
		}
	})
}

// No connection waits for another, or a guesser could keep out the honest clients at its address.
func TestAGuesserWithManyConnectionsGetsNoMoreGuesses(t *testing.T) {
	const connections = 2500
	users := auth.WithPassword("secret")
	onFakeClock(t, Options{Users: users}, func(t *testing.T, _ *backend, g *Gateway, _ *client) {
		g.options.MaxClients = DefaultMaxClients // pipes need no files
		for i := range connections {
			connect(t, g).send(fmt.Sprint("AUTH guess", i))
		}
		time.Sleep(auth.WrongPasswordDelay / 2)
		var symptom error
		if checked := users.WrongPasswords()[auth.ClientPort]; checked == connections {
			symptom = fmt.Errorf("one address had %d guesses checked at once", checked)
		}
		knownbug.Expect(t, "K99", symptom)
	})
}
