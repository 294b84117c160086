package auth

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/tarrow/holdfast/internal/kv"
)

// Grant is what a user may do at one time. It is replaced, and never changed.
type Grant struct {
	Rights Rights
	// Rules, unless they are nil, narrow what Rights allow on the client port.
	Rules *kv.Rules
	// Number tells the user from the node's others. It is zero unless several of them may read data.
	Number uint16
	// Rate is the most commands a second that the user may send to this node, or zero for any number.
	Rate int
	*Account
}

func (g *Grant) String() string {
	text := g.Rights.String()
	if g.Rules != nil {
		text += "; acl " + g.Rules.String()
	}
	if g.Rate > 0 {
		text += fmt.Sprintf("; rate %d", g.Rate)
	}
	return text
}

// RightToList is the one that the user needs to learn the names of keys or channels, by whatever command.
// A user with rules needs only to read, since it is shown only the names that are its own.
func (g *Grant) RightToList() Rights {
	if g.Rules != nil {
		return Read
	}
	return Scan
}

// Account is what a node keeps of a user, whatever becomes of its passwords.
type Account struct {
	number uint16

	mu   sync.Mutex
	rate int
	// Each command moves both times on by its part of a second, except that no transaction adds more than rateBurst to queuedUntil.
	paidUntil, queuedUntil time.Duration

	// HeldBack counts the commands that have waited for the user's fair share. Capped counts those that its rate has delayed or refused.
	HeldBack, Capped atomic.Uint64
}

// rateBurst is how much of its rate a user may save up.
const rateBurst = 100 * time.Millisecond

// TakeTurn returns when a request of some commands may run under the user's rate, by any one steady clock. It takes no turn that
// is later than latest. A long transaction runs on credit. Only the next long one waits until that is paid, so that one
// such transaction cannot shut the user's other connections out, and a run of them cannot pass the rate.
func (g *Grant) TakeTurn(commands int, now, latest time.Duration) (at time.Duration, inTime bool) {
	g.mu.Lock()
	defer g.mu.Unlock()
	price, owed := time.Duration(commands)*time.Second/time.Duration(g.Rate), g.queuedUntil
	queued := price
	if commands > 1 && price > rateBurst {
		owed, queued = g.paidUntil, rateBurst
	}
	if at = owed - rateBurst; at > now {
		at += rateBurst / 10 // so that the commands behind it need no pause each
	}
	if inTime = at <= max(now, latest); inTime {
		g.paidUntil, g.queuedUntil = max(g.paidUntil, now)+price, max(g.queuedUntil, now)+queued
	}
	if owed > now+rateBurst*8/10 {
		g.Capped.Add(1)
	}
	return at, inTime
}

// setRate forgives what was owed at another.
func (a *Account) setRate(rate int) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if rate != a.rate {
		a.rate, a.paidUntil, a.queuedUntil = rate, 0, 0
	}
}
