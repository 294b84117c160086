package gateway

import (
	"crypto/tls"
	"fmt"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/tarrow/holdfast/internal/bubble"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/node"
)

func TestOnlyAClientThatGivesUpInACrowdStartsTheAcceptQueue(t *testing.T) {
	for name, c := range map[string]struct {
		crowd        int
		others, last string
		starts       bool
	}{
		"it gives up in a crowd":  {core.Crowd, "GET k", "GET k", true},
		"it gives up among few":   {core.Crowd / 2, "GET k", "GET k", false},
		"it has had its reply":    {core.Crowd, "GET k", "PING", false},
		"the crowd is of waiters": {core.Crowd, "XREAD BLOCK 0 STREAMS s 0", "GET k", false},
	} {
		onFakeClock(t, Options{}, func(t *testing.T, b *backend, g *Gateway, leaver *client) {
			g.options.MaxClients = DefaultMaxClients // pipes take no files
			b.intercept = func(call *node.Call) {
				time.AfterFunc(time.Second, func() { call.End(core.ReplyBusy, core.Refused) })
			}
			for range c.crowd {
				defer connect(t, g).sendAndStart(c.others).Close()
			}
			if leaver.sendAndStart(c.last); c.last == "PING" {
				leaver.expect("PONG")
				synctest.Wait() // a pipe tells the node later that the reply has left
			}
			leaver.Close()
			if synctest.Wait(); g.gaveUpAt.Load() != 0 != c.starts {
				t.Errorf("%s: the accept queue has started: %v", name, !c.starts)
			}
			time.Sleep(promised)
			if calls := g.poller.callsInFlight(); calls != 0 {
				t.Errorf("%s: %d calls are still counted", name, calls)
			}
		})
	}
}

func (p *poller) callsInFlight() int {
	p.mu.Lock()
	defer p.mu.Unlock()
	return p.demand.calls
}

func TestQuickAnswersAndRoomEarnEntries(t *testing.T) {
	for name, c := range map[string]struct {
		calls, answers int
		took           time.Duration
		entries        int
	}{
		"a crowd whose answers are late":      {core.Crowd, 130, 64 * promptAnswer, 2},
		"a crowd behind one group that fails": {core.Crowd, 50, promptAnswer / 2, 50},
		"half a crowd":                        {core.Crowd / 2, 0, 0, mostEntries / 2},
		"no savings":                          {0, 1000, promptAnswer, mostEntries},
	} {
		p := poller{demand: demand{calls: c.calls + c.answers}}
		for range c.answers {
			p.demand.noteAnswer(c.took)
		}
		if entries := p.takeEntries(1000, mostEntries); entries != c.entries {
			t.Errorf("%s: %d may enter, want %d", name, entries, c.entries)
		}
	}
}

// swamp makes a node seem to hold a crowd that keeps giving up, until end is called.
func (s server) swamp() (end func()) {
	add := func(calls int) {
		s.poller.mu.Lock()
		defer s.poller.mu.Unlock()
		s.poller.demand.calls += calls
	}
	s.gaveUpAt.set(time.Hour)
	add(core.Crowd)
	return func() { add(-core.Crowd) }
}

func (s server) awaitDelayed(count int) {
	eventually(s.t, fmt.Sprint(count, " newcomers are in the accept queue"), func() bool { return s.Stats().Delayed == uint64(count) })
}

func TestAPatientClientEntersAndThoseThatLeftGetNoSession(t *testing.T) {
	const impatient = 100
	s := serve(t, newBackend(), Options{})
	s.swamp()
	for i := range impatient {
		conn := s.dial().send("INCR k").Conn.(*net.TCPConn)
		if i%2 == 0 {
			conn.SetLinger(0)
		}
		conn.Close()
	}
	began, listening := time.Now(), s.dial().send("INCR k")
	listening.Conn.(*net.TCPConn).CloseWrite()
	if s.dial().send("INCR k").expect("1"); time.Since(began) < maxQueueWait/2 {
		t.Errorf("the patient client entered after only %v", time.Since(began))
	}
	listening.expect("TRYAGAIN...")
	if stats := s.Stats(); stats.Accepted != 1 || stats.Delayed != impatient+2 {
		t.Errorf("%d connections were delayed, and %d got a session", stats.Delayed, stats.Accepted)
	}
}

// inAcceptQueue gives an accept queue newcomers whose time never runs out. Each has sent a command that returns its place in the order of service.
func inAcceptQueue(t *testing.T, s server, count int) (*acceptQueue, []*client) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	l, clients := &acceptQueue{Gateway: s.Gateway, listener: listener}, []*client(nil)
	for s.address = listener.Addr().String(); len(clients) < count; {
		clients = append(clients, s.dial().send("INCR k"))
		eventually(t, "the newcomer is accepted", func() bool {
			l.usher()
			return len(l.waiting) == len(clients)
		})
		l.waiting[len(clients)-1].since = time.Hour
	}
	return l, clients
}

func TestTheNewestEntersFirstAndItsAnswerEarnsAnEntry(t *testing.T) {
	s := serve(t, newBackend(), Options{})
	s.swamp()
	l, clients := inAcceptQueue(t, s, 3)
	for i := range clients {
		s.poller.mu.Lock()
		s.poller.demand.entries = 1
		s.poller.mu.Unlock()
		l.waiting[len(l.waiting)-1].since = s.now()
		l.usher()
		clients[len(clients)-1-i].expect(fmt.Sprint(i + 1))
		eventually(t, "the answer has earned something", func() bool {
			s.poller.mu.Lock()
			defer s.poller.mu.Unlock()
			return s.poller.demand.entries > 0
		})
	}
}

func TestTheAcceptQueueEmptiesWithTheCrowdOrWhenItCannotGoOn(t *testing.T) {
	for name, change := range map[string]func(l *acceptQueue, endCrowd func()){
		"the crowd is gone":      func(_ *acceptQueue, endCrowd func()) { endCrowd() },
		"the listener is closed": func(l *acceptQueue, _ func()) { l.listener.Close() },
		"the node is full":       func(l *acceptQueue, _ func()) { l.options.MaxClients = len(l.waiting) },
	} {
		s := serve(t, newBackend(), Options{})
		endCrowd := s.swamp()
		l, clients := inAcceptQueue(t, s, 10)
		for i := range l.waiting {
			l.waiting[i].since = s.now()
		}
		change(l, endCrowd)
		if l.usher(); len(l.waiting) > 0 {
			t.Fatalf("%s: %d still wait", name, len(l.waiting))
		}
		for _, c := range clients {
			c.next()
		}
		clients[0].send("GET k").expect("10")
	}
}

func TestAStormOfNewcomersAloneIsNotDelayed(t *testing.T) {
	s := serve(t, newBackend(), Options{})
	var storm []*client
	for range 5 * mostEntries {
		storm = append(storm, s.dial().send("PING"))
	}
	for _, c := range storm {
		c.expect("PONG")
	}
	if delayed := s.Stats().Delayed; delayed > 0 {
		t.Errorf("%d were delayed", delayed)
	}
}

// filledPipes has the input of a new socket ready before its first visit, as a kernel would.
type filledPipes struct{ *pipes }

func (k filledPipes) Watch(socket int) error {
	defer synctest.Wait()
	return k.pipes.Watch(socket)
}

func TestAWaitInTheAcceptQueueCountsTowardsTheFirstCommandsDeadline(t *testing.T) {
	bubble.Test(t, func(t *testing.T) {
		b := newBackend()
		b.intercept = func(*node.Call) {}
		g := newOver(filledPipes{&pipes{woken: make(chan struct{}, 1)}}, b, Options{})
		defer g.Shutdown(t.Context())
		ours, theirs := net.Pipe()
		c, sent, accepted := newClient(t, ours), time.Now(), g.now()
		go c.send("GET k")
		time.Sleep(maxQueueWait)
		(&acceptQueue{Gateway: g}).enter(theirs, accepted)
		if c.expect("TRYAGAIN..."); time.Since(sent) >= promised {
			t.Errorf("the reply came after %v", time.Since(sent))
		}
	})
}

func TestAClientWaitsInTheAcceptQueueBeforeItsTLSHandshake(t *testing.T) {
	s := serve(t, newBackend(), Options{})
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	go s.ServeTLS(listener, selfSigned(t))
	s.swamp()
	s.address = listener.Addr().String()
	newClient(t, tls.Client(s.dial().Conn, &tls.Config{InsecureSkipVerify: true})).send("PING").expect("PONG")
	s.awaitDelayed(1)
}

func TestANodeThatStopsSendsItsAcceptQueueToAnotherNode(t *testing.T) {
	s := serve(t, newBackend(), Options{})
	s.swamp()
	l, clients := inAcceptQueue(t, s, 1)
	s.Shutdown(t.Context())
	l.listener.Close()
	l.usher()
	clients[0].expect("CLUSTERDOWN...")
}
