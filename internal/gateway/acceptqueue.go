package gateway

import (
	"crypto/tls"
	"net"
	"time"

	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/gateway/poll"
)

// A client that gives up on a late request hangs up, and calls again. Its new connection costs as much as several
// requests, and adds one more to those that are late, so a crowd of such clients can keep a node busy for good.
//
// So once clients give up in a crowd, newcomers enter only as fast as the node shows that it has time for them. The
// others wait in the accept queue, as bare sockets that nothing watches or reads. The newest enters first, since its client
// is the likeliest to be there still. Nobody is kept out for longer than maxQueueWait. By then the impatient have gone, and
// cost only a close, while an operator or a patient client enters. See journal/lobby.md.
const (
	// maxQueueWait leaves time for a TLS handshake, within the second that clients are told to allow for connecting.
	maxQueueWait = 700 * time.Millisecond
	usherEvery   = 10 * time.Millisecond
	// An answer within promptAnswer earns one newcomer its entry, and a later one less in proportion.
	// So a group or a line that has failed slows no newcomer, as long as the node's other answers are quick.
	promptAnswer = 5 * time.Millisecond
	// mostEntries is how many may enter at once. A node with nothing to do earns that many in each usherEvery.
	mostEntries = 64
)

// demand is what the clients ask of a node. The poller's lock guards it.
type demand struct {
	calls   int     // in flight, without those that wait for a key to change
	entries float64 // that have been earned
}

// noteAnswer takes a call that has ended after the given time.
func (d *demand) noteAnswer(took time.Duration) {
	d.calls--
	d.entries += float64(promptAnswer) / float64(max(took, promptAnswer))
}

// take moves a worker's part to the node's.
func (d *demand) take(part *demand) {
	d.calls, d.entries, *part = d.calls+part.calls, min(d.entries+part.entries, mostEntries), demand{}
}

// room is the share of a crowd that the node lacks. It is called with the lock held.
func (p *poller) room() float64 {
	return 1 - float64(min(p.demand.calls+p.light.others.length, core.Crowd))/core.Crowd
}

// noteGivingUp takes a client that has hung up while it was owed a reply.
func (p *poller) noteGivingUp(now time.Duration) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.room() == 0 {
		p.gateway.gaveUpAt.set(now)
	}
}

// takeEntries returns how many of some newcomers may enter. The node's room earns the given number more, in proportion.
func (p *poller) takeEntries(wanted int, forRoom float64) (taken int) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.demand.take(&demand{entries: forRoom * p.room()})
	taken = min(wanted, int(p.demand.entries))
	p.demand.entries -= float64(taken)
	return taken
}

// acceptQueue holds the newcomers of one listener. It belongs to the goroutine that accepts them.
type acceptQueue struct {
	*Gateway
	listener net.Listener
	tls      *tls.Config // may be nil
	waiting  []newcomer  // oldest first
}

type newcomer struct {
	socket int
	since  time.Duration
}

// receive takes a connection that has been accepted. If that must wait, it returns only once the accept queue is empty again.
func (l *acceptQueue) receive(conn net.Conn) {
	now := l.now()
	if l.gaveUpAt.Load() == 0 || l.gaveUpAt.age(now) > maxQueueWait || l.poller.takeEntries(1, 0) > 0 || l.freePlaces() < mostEntries {
		l.enter(conn, now)
		return
	}
	socket, err := l.poller.kernel.Take(conn)
	if err != nil {
		l.counts.rejected.Add(1)
		return
	}
	for l.push(socket, now); len(l.waiting) > 0; {
		time.Sleep(usherEvery)
		l.usher()
	}
}

func (l *acceptQueue) push(socket int, now time.Duration) {
	l.waiting = append(l.waiting, newcomer{socket, now})
	l.counts.delayed.Add(1)
}

// usher empties the kernel's queue into the accept queue, and lets in those whose turn has come. Sockets in the
// accept queue count towards MaxClients, so a full node holds nobody back, and makes room as it always does.
func (l *acceptQueue) usher() {
	now, places := l.now(), l.freePlaces()
	sockets, err := l.poller.kernel.AcceptAll(l.listener, places-len(l.waiting))
	for _, socket := range sockets {
		l.push(socket, now)
	}
	for all := len(l.waiting) >= places || err != nil; len(l.waiting) > 0 && (all || now-l.waiting[0].since >= maxQueueWait); {
		l.admitUnlessGone(l.waiting[0], now)
		l.waiting = l.waiting[1:]
	}
	for entries := l.poller.takeEntries(len(l.waiting), mostEntries); entries > 0 && len(l.waiting) > 0; {
		last := len(l.waiting) - 1
		if l.admitUnlessGone(l.waiting[last], now) {
			entries--
		}
		l.waiting = l.waiting[:last]
	}
}

func (g *Gateway) freePlaces() int {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.options.MaxClients - len(g.connections)
}

// admitUnlessGone refuses a client that has waited long and has closed its side, as a session would. It may still be listening.
func (l *acceptQueue) admitUnlessGone(n newcomer, now time.Duration) (admitted bool) {
	k := l.poller.kernel
	if state := k.Ending(n.socket); state&poll.Broken != 0 || state&poll.Closing != 0 && now-n.since >= maxQueueWait {
		if state&poll.Broken == 0 && l.tls == nil {
			_, _ = k.Write(n.socket, core.ReplyBusy) // it is closed either way
		}
		k.Release(n.socket)
		return false
	}
	conn, err := k.Adopt(n.socket)
	if err != nil {
		l.counts.rejected.Add(1)
		return false
	}
	l.enter(conn, n.since)
	return true
}

func (l *acceptQueue) enter(conn net.Conn, since time.Duration) {
	if l.tls != nil {
		conn = l.secure(conn, l.tls)
	}
	l.admitSince(conn, since)
}
