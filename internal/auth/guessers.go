package auth

import (
	"hash/maphash"
	"maps"
	"net/netip"
	"sync"
	"time"
)

// A right password that is answered at once tells a guesser, by silence, that another is wrong. It can then
// hang up and guess again. So once an address has tried many different wrong passwords, every password
// from it waits for WrongPasswordDelay, and a guess takes a connection that long, whatever the guesser does.
//
// Nothing waits longer, and no connection waits for another. Nothing tells a guesser from an honest client
// at its address, so any stricter limit would let it keep that client out. A client that repeats an old
// password is no guesser, since each wrong password counts once.
const (
	freeGuesses = 64
	// guessesLast is how long after its latest new guess an address is remembered.
	guessesLast = time.Minute
	// maxGuessers bounds the memory. Any further address waits only for its wrong passwords.
	maxGuessers = 4096
)

// guessers holds the addresses that have lately given wrong passwords.
type guessers struct {
	mu        sync.Mutex
	byAddress map[netip.Addr]*guesser
	sweptAt   time.Time
}

type guesser struct {
	tried    map[uint64]bool // hashes of up to freeGuesses logins
	latestAt time.Time
}

var guessSeed = maphash.MakeSeed()

func (g *guesser) forgotten() bool { return time.Since(g.latestAt) >= guessesLast }

// addressOf drops the port. All that are not IP addresses count as one.
func addressOf(from string) netip.Addr {
	address, _ := netip.ParseAddrPort(from)
	return address.Addr().Unmap()
}

func (gs *guessers) has(from string) bool {
	gs.mu.Lock()
	defer gs.mu.Unlock()
	g := gs.byAddress[addressOf(from)]
	return g != nil && len(g.tried) == freeGuesses && !g.forgotten()
}

func (gs *guessers) note(from string, wrong login) {
	gs.mu.Lock()
	defer gs.mu.Unlock()
	g, guess := gs.recordOf(addressOf(from)), maphash.Comparable(guessSeed, wrong)
	if g == nil || g.tried[guess] {
		return
	}
	if g.latestAt = time.Now(); len(g.tried) < freeGuesses {
		g.tried[guess] = true
	}
}

// recordOf returns nil if there is no room for another address.
func (gs *guessers) recordOf(address netip.Addr) *guesser {
	if g := gs.byAddress[address]; g != nil && !g.forgotten() {
		return g
	}
	if time.Since(gs.sweptAt) >= guessesLast {
		gs.sweptAt = time.Now()
		maps.DeleteFunc(gs.byAddress, func(_ netip.Addr, g *guesser) bool { return g.forgotten() })
	}
	if delete(gs.byAddress, address); len(gs.byAddress) >= maxGuessers {
		return nil
	}
	gs.byAddress[address] = &guesser{tried: map[uint64]bool{}}
	return gs.byAddress[address]
}
