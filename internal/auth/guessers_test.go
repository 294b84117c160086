package auth

import (
	"fmt"
	"testing"
	"testing/synctest"
	"time"
)

func TestOnlyAGuessersAddressWaitsAndOnlyWhileItGuesses(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		u := WithPassword("secret")
		expect := func(from string, want time.Duration) {
			t.Helper()
			if credential, wait := u.Check(DefaultUser, "secret", HTTPPort, from); credential == nil || wait != want {
				t.Errorf("the right password from %s got %v, and must wait %v", from, credential, wait)
			}
		}
		for i := range freeGuesses {
			expect("192.0.2.1:1", 0)
			u.Check(DefaultUser, fmt.Sprint(i), ClientPort, fmt.Sprint("192.0.2.1:", 1000+i))
		}
		expect("192.0.2.1:1", WrongPasswordDelay)
		expect("192.0.2.2:1", 0)
		if counted := u.WrongPasswords()[HTTPPort]; counted != 1 {
			t.Errorf("the count, %d, tells the guesser that a password was right", counted)
		}
		time.Sleep(guessesLast)
		expect("192.0.2.1:1", 0)
		time.Sleep(2 * logEvery) // lets the log end
	})
}

func TestGuessersAtManyAddressesTakeBoundedMemory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		u := WithPassword("secret")
		for i := range 2 * maxGuessers {
			u.Check(DefaultUser, "guess", ClientPort, fmt.Sprintf("[2001:db8::%x]:1", i))
		}
		during := len(u.guessers.byAddress)
		time.Sleep(guessesLast)
		u.Check(DefaultUser, "guess", ClientPort, "192.0.2.1:1")
		if after := len(u.guessers.byAddress); during != maxGuessers || after != 1 {
			t.Errorf("%d addresses were remembered, and later %d", during, after)
		}
		time.Sleep(2 * logEvery) // lets the log end
	})
}
