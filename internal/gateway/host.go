package gateway

import (
	"math/rand/v2"
	"net"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/tarrow/holdfast/internal/auth"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/gateway/compat"
	"github.com/tarrow/holdfast/internal/gateway/poll"
	"github.com/tarrow/holdfast/internal/gateway/pubsub"
	"github.com/tarrow/holdfast/internal/gateway/session"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/node"
	"github.com/tarrow/holdfast/internal/spare"
)

// host is a connection as its session sees it: a session.Host. Its methods run during a visit.
type host struct{ c *connection }

// flight is a session's call while the Backend has it.
type flight struct {
	node.Call
	gateway *Gateway
	owner   *connection
	call    *session.Call
	reply   []byte
	counted bool    // in the poller's demand
	next    *flight // in owner.results
}

var flightDepot spare.Depot[flight]

func (h host) Spares() *session.Spares { return &h.c.visitor.spares }

func (h host) Submit(call *session.Call) session.Flight {
	f := h.c.visitor.flights.Get(&flightDepot)
	if f.Done == nil {
		f.Done = f.land
	}
	f.gateway, f.owner, f.call, f.WakesNoGoroutine = h.c.gateway, h.c, call, true
	f.Group, f.Request, f.Arrived = call.Group, call.Request, h.c.gateway.born.Add(call.Arrived)
	call.Request.Expiry.GuardWith(&h.c.expiries)
	h.c.greeting.over = true
	if f.counted = !call.Request.IsLook(); f.counted {
		h.c.visitor.demand.calls++
	}
	h.c.visitor.calls = append(h.c.visitor.calls, &f.Call)
	return f
}

// land runs on the node's loop, or within Submit, so it leaves the session to the next visit.
func (f *flight) land(reply []byte) {
	if f.Ending == core.ShedByLine {
		f.gateway.acceptPace.refused.Add(1)
	}
	f.reply = reply
	f.gateway.poller.land(f)
}

// complete gives the session the result. The flight is used again if nothing can still refer to it.
func (f *flight) complete(now time.Duration) {
	w := f.owner.visitor
	if f.counted {
		w.demand.noteAnswer(now - f.call.Arrived)
	}
	forgotten := f.call.ForgetsFlight()
	f.call.Journey = f.Journey
	if f.owner.session.Complete(f.call, f.reply, f.Ending, now); forgotten {
		*f = flight{Call: node.Call{Done: f.Done}}
		w.flights.Put(&flightDepot, f)
	}
}

// HungUp asks the kernel, because the end of the input may not have been read yet.
func (h host) HungUp() bool { return h.c.socket.is(poll.Closing) }

// Backlogged is true once the unread input would fill a read buffer, which is half of a new socket's window.
func (h host) Backlogged() bool {
	s, buffer := &h.c.socket, largeReadBuffers.Get().(*[]byte)
	defer largeReadBuffers.Put(buffer)
	return !s.open || s.kernel.Peek(s.fd, *buffer) == len(*buffer)
}

func (h host) HasUnread() bool { return h.c.in.waiting }

func (h host) TimeAllowed() time.Duration { return h.c.gateway.starvation.allowed() }

func (h host) Observe(write bool, latency time.Duration) {
	if write {
		h.c.gateway.counts.writes.observe(latency)
	} else {
		h.c.gateway.counts.reads.observe(latency)
	}
}

func (host) Jitter(most time.Duration) time.Duration { return rand.N(most + 1) }

func (host) Wall() time.Time { return time.Now() }

func (h host) Scripts() *kv.Scripts { return &h.c.gateway.scripts }

func (h host) UseAudience(use func(*pubsub.Audience)) {
	g := h.c.gateway
	g.audienceMu.Lock()
	defer g.audienceMu.Unlock()
	use(&g.audience)
}

func (h host) UseOrphans(use func(*compat.Orphans)) {
	g := h.c.gateway
	g.orphansMu.Lock()
	defer g.orphansMu.Unlock()
	use(&g.orphans)
}

func (h host) Close(atOnce bool) {
	if atOnce {
		h.c.gateway.counts.evicted.Add(1)
		h.c.abort()
	} else {
		h.c.stopReading()
	}
}

func (h host) Cluster() *session.Cluster { return &h.c.gateway.currentSlotMap().seenBy(h).view }

func (h host) Addresses() (remote, local string) {
	return h.c.remote.String(), h.c.local.String()
}

func (h host) Origin() kv.Watcher {
	address, _, _ := net.SplitHostPort(h.c.remote.String())
	return kv.Watcher{Host: xxhash.Sum64String(address), Process: h.c.gateway.process}
}

func (h host) NextWatchNumber() uint64 { return h.c.gateway.lastWatch.Add(1) }

func (h host) Anyone() *auth.Credential { return h.c.gateway.options.Users.Anyone() }

func (h host) CheckPassword(user, password string) *auth.Credential {
	return h.c.gateway.options.Users.Check(user, password, auth.ClientPort, h.c.remote.String())
}

// memory is a connection's share of the Gateway's budgets: a session.Memory.
type memory struct{ c *connection }

func (m memory) Commands() session.Account { return &m.c.commands }

func (m memory) Replies() session.Account { return &m.c.replies }

func (m memory) Allowance() int { return m.c.gateway.commands.allowance() }

func (m memory) Short() bool { return m.c.gateway.shortForCommands.Load() }

func (m memory) OthersLack(held int) bool {
	b := &m.c.gateway.commands
	return held > smallHolding || b.smallHoldingsExceedTheirShare() || b.overdrawn.Load() == &m.c.commands
}

func (m memory) ExpectedReply(read uint64) int { return m.c.gateway.replySizes.expected(read) }

func (m memory) NoteReply(read uint64, size int) { m.c.gateway.replySizes.note(read, size) }
