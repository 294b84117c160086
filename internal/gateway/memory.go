package gateway

import (
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// allowance is what each connection may hold without drawing on a budget.
	// Ordinary requests fit in it, so greedy connections cannot starve them.
	allowance = 8 << 10
	// A full port's allowances would come to a gigabyte. So what connections hold of theirs beyond
	// leastAllowance is added up, and draws on the budget once it exceeds allAllowances. That takes over
	// 9,000 connections that all use their allowance at once. Within leastAllowance no shared counter is touched.
	leastAllowance = 1 << 10
	allAllowances  = 64 << 20
	// What a connection holds beyond smallHolding must also fit in a smaller part of
	// the budget, so a short pipeline does not wait behind large values.
	smallHolding = 64 << 10
	// What a connection holds beyond ampleHolding gives others the right to pass it; see takeFirst.
	ampleHolding = 2 << 20
)

// budget is memory that all connections share. Commands have one and replies
// another, so that neither can wait for memory that only the other could free.
//
// Those who wait for it are served oldest first. A command is read piece by piece,
// so the whole budget could be held by commands that all wait for more. To prevent
// that deadlock, one connection at a time may overdraw the budget until its command
// or transaction is complete. The next may do so only once the excess is returned.
type budget struct {
	limit, largeLimit int64
	used, usedByLarge atomic.Int64
	allowed           atomic.Int64 // held between leastAllowance and allowance
	surplus           atomic.Int64 // held beyond ampleHolding

	short   atomic.Bool
	waiting atomic.Int32 // len(claims)

	overdrawn atomic.Pointer[account] // set only under mu

	mu     sync.Mutex
	claims []*claim // oldest first
}

// draw is an amount of a budget, and the parts of it that are beyond smallHolding and ampleHolding.
// Apart from those, allowed is an amount of allAllowances.
type draw struct{ bytes, large, surplus, allowed int64 }

// claim is a connection's wait for memory.
type claim struct {
	draw
	owner   *account
	asked   int // bytes, of which the allowance may cover some
	since   time.Duration
	granted atomic.Bool // once the draw has been added to the budget
}

// wasShort reports whether anyone has lacked memory since the last call.
func (b *budget) wasShort() bool { return b.short.Swap(false) }

// usedWith returns the budget's use after a draw, including what allAllowances does not cover.
func (b *budget) usedWith(d draw) int64 {
	return b.used.Load() + d.bytes + max(0, b.allowed.Load()+d.allowed-allAllowances)
}

// allowance returns what a connection may now hold without drawing on the budget.
func (b *budget) allowance() int {
	if b.allowed.Load() > allAllowances {
		return leastAllowance
	}
	return allowance
}

func (b *budget) fits(d draw) bool {
	return b.usedWith(d) <= b.limit && b.usedByLarge.Load()+d.large <= b.largeLimit
}

// smallHoldingsExceedTheirShare reports whether what connections hold within smallHolding
// leaves less than largeLimit for the rest.
func (b *budget) smallHoldingsExceedTheirShare() bool {
	return b.usedWith(draw{})-b.usedByLarge.Load() > b.limit-b.largeLimit
}

// add leaves alone the counters that do not change, which for a short pipeline is all but one.
func (b *budget) add(d draw) {
	add := func(counter *atomic.Int64, change int64) {
		if change != 0 {
			counter.Add(change)
		}
	}
	add(&b.used, d.bytes)
	add(&b.usedByLarge, d.large)
	add(&b.surplus, d.surplus)
	add(&b.allowed, d.allowed)
}

// join queues a claim. It may be granted at once.
func (b *budget) join(c *claim) {
	b.mu.Lock()
	place := sort.Search(len(b.claims), func(i int) bool { return b.claims[i].since > c.since })
	b.claims = slices.Insert(b.claims, place, c)
	b.waiting.Add(1)
	b.mu.Unlock()
	b.grantClaims()
}

// withdraw takes a claim out of the queue. It returns false if it was granted first.
func (b *budget) withdraw(c *claim) bool {
	defer b.grantClaims()
	b.mu.Lock()
	defer b.mu.Unlock()
	if c.granted.Load() {
		return false
	}
	place := slices.Index(b.claims, c)
	b.claims = slices.Delete(b.claims, place, place+1)
	b.waiting.Add(-1)
	return true
}

func (b *budget) grantClaims() {
	if b.waiting.Load() == 0 {
		return
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	for len(b.claims) > 0 {
		first := b.claims[0]
		if !b.fits(first.draw) && !(b.fits(draw{}) && b.overdrawn.CompareAndSwap(nil, first.owner)) {
			return
		}
		b.add(first.draw)
		b.claims[0], b.claims = nil, b.claims[1:]
		b.waiting.Add(-1)
		first.granted.Store(true)
		first.owner.onGrant()
	}
}

// account is what one connection holds of a budget. It belongs to the connection's visitor.
type account struct {
	shared *budget
	held   int
	claim  *claim // nil unless it is waiting
	// onGrant is called under the budget's lock.
	onGrant func()
}

// drawFor returns what a change in the memory held would take from the budget.
func (a *account) drawFor(bytes int) draw {
	beyond := func(free int) int64 { return int64(max(a.held+bytes, free) - max(a.held, free)) }
	return draw{beyond(allowance), beyond(smallHolding), beyond(ampleHolding), beyond(leastAllowance) - beyond(allowance)}
}

// Add records a change in the memory held, whether or not there is room.
func (a *account) Add(bytes int) {
	if max(a.held, a.held+bytes) <= leastAllowance {
		a.held += bytes
		return
	}
	d := a.drawFor(bytes)
	if a.held += bytes; d != (draw{}) {
		a.shared.add(d)
	}
	if d.bytes < 0 || d.allowed < 0 {
		a.shared.grantClaims()
	}
}

// Held returns the bytes that the connection holds.
func (a *account) Held() int { return a.held }

// Take adds bytes if it can, and otherwise leaves a claim for them.
func (a *account) Take(bytes int, since time.Duration) bool {
	return a.take(bytes) || a.join(bytes, since)
}

func (a *account) join(bytes int, since time.Duration) (granted bool) {
	a.claim = &claim{draw: a.drawFor(bytes), owner: a, asked: bytes, since: since}
	a.shared.join(a.claim)
	return a.Collect()
}

// Collect moves the bytes of the account's claim to it, if that has been granted.
func (a *account) Collect() bool {
	c := a.claim
	if !c.granted.Load() {
		return false
	}
	a.claim = nil
	a.Add(c.asked)
	a.shared.add(draw{-c.bytes, -c.large, -c.surplus, -c.allowed})
	a.shared.grantClaims()
	return true
}

// Withdraw gives up the account's claim, or collects it if it was granted first.
func (a *account) Withdraw() (granted bool) {
	if a.shared.withdraw(a.claim) {
		a.claim = nil
		return false
	}
	return a.Collect()
}

// HasRoom reports whether the connection may hold this many more bytes without waiting.
// Only connections that stay within smallHolding go ahead of waiting claims.
func (a *account) HasRoom(bytes int) (room bool) {
	switch b, holding := a.shared, a.held+bytes; {
	case holding <= leastAllowance, holding <= allowance && b.allowed.Load()+a.drawFor(bytes).allowed <= allAllowances:
		return true
	case holding <= smallHolding:
		room = b.usedWith(draw{})+int64(bytes) <= b.limit
	default:
		room = b.fits(a.drawFor(bytes)) && b.waiting.Load() == 0
	}
	if !room {
		a.shared.short.Store(true)
	}
	return room
}

// MayKeep is HasRoom for a reply that has already arrived, and so cannot wait.
// It may take the budget's use up to the midpoint between largeLimit and limit.
func (a *account) MayKeep(bytes int) bool {
	b := a.shared
	return a.HasRoom(bytes) || b.usedWith(draw{})+int64(bytes) <= (b.largeLimit+b.limit)/2
}

// take adds bytes if there is room, or if the connection may overdraw. It adds
// before it looks, so that two connections cannot both take the last of the room.
func (a *account) take(bytes int) bool {
	if a.Add(bytes); a.HasRoom(0) || a.shared.overdrawn.Load() == a {
		return true
	}
	a.Add(-bytes)
	return false
}

// takeFirst is take for a connection that holds nothing large yet. It may pass the line, and exceed largeLimit
// by a little, but by no more than others hold beyond ampleHolding. So slow readers of long pipelines keep no
// single read waiting. Nor do single reads starve a pipeline: as it drains, the surplus that lets them pass ends.
func (a *account) takeFirst(bytes int) bool {
	b := a.shared
	extra := min(b.surplus.Load(), b.largeLimit/16)
	if extra <= 0 || a.held > smallHolding {
		return false
	}
	if a.Add(bytes); b.usedByLarge.Load() <= b.largeLimit+extra && b.usedWith(draw{}) <= b.limit {
		return true
	}
	a.Add(-bytes)
	return false
}

// EndOverdraft lets another connection overdraw, if this one was doing so.
func (a *account) EndOverdraft() {
	if b := a.shared; b.overdrawn.Load() == a {
		b.overdrawn.Store(nil)
		b.grantClaims()
	}
}

// replyAccount is an account of replies. A reply is claimed whole, so it needs an overdraft no longer than that takes.
type replyAccount struct{ account }

func (a *replyAccount) Take(bytes int, since time.Duration) bool {
	return a.take(bytes) || a.takeFirst(bytes) || a.ended(a.join(bytes, since))
}

func (a *replyAccount) Collect() bool { return a.ended(a.account.Collect()) }

func (a *replyAccount) Withdraw() bool { return a.ended(a.account.Withdraw()) }

func (a *replyAccount) ended(granted bool) bool {
	if granted {
		a.EndOverdraft()
	}
	return granted
}
