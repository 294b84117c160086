package session

import (
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/auth"
	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/gateway/compat"
	"github.com/tarrow/holdfast/internal/gateway/pubsub"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/resp"
)

// driver runs a session by hand, as a poller would: in one goroutine, which may never wait.
// Package gateway tests the protocol itself, through sockets.
type driver struct {
	Host // the methods that these tests do not reach
	Unlimited
	t        *testing.T
	session  *Session
	now      time.Duration
	users    *auth.Users
	groups   int
	cluster  Cluster
	account  scarceAccount
	calls    []*Call
	scripts  kv.Scripts
	hungUp   bool
	closed   bool
	unread   bool
	spares   *Spares
	audience pubsub.Audience
	// groupsAnswer is for serve.
	groupsAnswer func(*Call) string

	settling []*Call // are kept apart from calls, and answered by wait
	settled  kv.Settlement
	surveys  []*Call // are kept apart too, and find the outboxes empty
}

// scarceAccount leaves every claim to the test.
type scarceAccount struct {
	unlimitedAccount
	claimed int
	granted bool
}

func (a *scarceAccount) Take(bytes int, _ time.Duration) bool {
	a.claimed, a.granted = bytes, false
	return false
}

func (a *scarceAccount) Collect() bool { return a.granted && a.Withdraw() }

func (a *scarceAccount) Withdraw() bool {
	if a.granted {
		a.Add(a.claimed)
	}
	a.claimed = 0
	return a.granted
}

type idleFlight struct{}

func (idleFlight) Withdraw() bool { return false }
func (idleFlight) Abandon()       {}

func (d *driver) Submit(call *Call) Flight {
	if s, is := call.Request.Settlement(); is {
		d.settling, d.settled.Done = append(d.settling, call), append(d.settled.Done, s.Done...)
		d.settled.Lost.Add(s.Lost.All()...)
	} else if call.Request.SurveysOutbox() {
		d.surveys = append(d.surveys, call)
	} else {
		d.calls = append(d.calls, call)
	}
	return idleFlight{}
}

func (d *driver) Commands() Account { return &d.account }
func (d *driver) Cluster() *Cluster {
	if groups := max(d.groups, 1); d.cluster.Groups != groups {
		d.cluster = Cluster{Groups: groups, Slots: (&cluster.Config{Groups: groups}).FirstSlots()}
	}
	return &d.cluster
}
func (d *driver) Spares() *Spares                        { return d.spares }
func (d *driver) HungUp() bool                           { return d.hungUp }
func (d *driver) Backlogged() bool                       { return false }
func (d *driver) HasUnread() bool                        { return d.unread }
func (d *driver) Close(bool)                             { d.closed = true }
func (d *driver) UseAudience(use func(*pubsub.Audience)) { use(&d.audience) }
func (d *driver) Scripts() *kv.Scripts                   { return &d.scripts }
func (d *driver) Anyone() *auth.Credential               { return d.users.Anyone() }
func (*driver) TimeAllowed() time.Duration               { return AnswerWithin }
func (*driver) Observe(bool, time.Duration)              {}
func (*driver) Jitter(time.Duration) time.Duration       { return 0 }

func (d *driver) CheckPassword(user, password string) *auth.Credential {
	return d.users.Check(user, password, auth.ClientPort, "client")
}

func drive(t *testing.T) *driver {
	d := &driver{t: t, spares: new(Spares), now: time.Second, users: auth.NewUsers(slog.New(slog.DiscardHandler))}
	d.session = New(d, d, Options{AllowFlushAll: true}, d.now)
	return d
}

func (d *driver) send(want Progress, commands ...string) {
	d.t.Helper()
	var input []byte
	for _, command := range commands {
		input = resp.AppendCommand(input, strings.Fields(command)...)
	}
	d.session.Receive(input, d.now)
	d.parse(want)
}

func (d *driver) parse(want Progress) {
	d.t.Helper()
	got := d.session.Parse(d.now)
	for got == HasMore && d.session.NextIsSlow() {
		got = d.session.Parse(d.now)
	}
	if got != want {
		d.t.Fatalf("Parse gave %d; want %d", got, want)
	}
	d.advance()
}

func (d *driver) advance() {
	for d.session.Advance(d.now); len(d.surveys) > 0; d.session.Advance(d.now) {
		d.session.Complete(d.surveys[0], []byte("$0\r\n\r\n"), core.Answered, d.now)
		d.surveys = d.surveys[1:]
	}
}

func (d *driver) wait(time time.Duration) {
	d.now += time
	for d.advance(); len(d.settling) > 0; d.settling = d.settling[1:] {
		d.session.Complete(d.settling[0], []byte("+OK\r\n"), core.Answered, d.now)
	}
}

// complete answers every call that has been made, newest first, and counts them.
func (d *driver) complete(reply func(*Call) string) int {
	calls := d.calls
	d.calls = nil
	for _, call := range slices.Backward(calls) {
		d.session.Complete(call, []byte(reply(call)+"\r\n"), core.Answered, d.now)
	}
	d.wait(0)
	return len(calls)
}

func always(reply string) func(*Call) string { return func(*Call) string { return reply } }

// expect checks the first word of each reply that is ready.
func (d *driver) expect(want string) {
	d.t.Helper()
	var words []string
	for d.session.HasReplies() {
		out := d.session.TakeReplies()
		encoded, _ := out.Encode(nil)
		for line := range strings.Lines(string(encoded)) {
			words = append(words, strings.Fields(line)[0])
		}
		d.session.Sent(out, true, d.now)
		d.wait(0)
	}
	if got := strings.Join(words, " "); got != want {
		d.t.Fatalf("the replies are %q; want %q", got, want)
	}
}

func (d *driver) expectNothingHeld() {
	d.t.Helper()
	if held := d.account.held + d.Unlimited.Commands().Held(); held != 0 || d.account.claimed != 0 || d.Replies().Held() != 0 || !d.session.Idle() {
		d.t.Errorf("the session holds %d bytes of commands and %d of replies, and claims %d", held, d.Replies().Held(), d.account.claimed)
	}
}

func (d *driver) grantUntilParsed() (grants int) {
	for progress := Paused; progress == Paused; progress = d.session.Parse(d.now) {
		d.account.granted, grants = true, grants+1
		d.wait(time.Millisecond)
	}
	d.wait(0)
	return grants
}

var largeSet = "SET k " + strings.Repeat("v", 10_000)

func TestEarlierCommandsAreAnsweredWhileOneWaitsForMemory(t *testing.T) {
	d := drive(t)
	d.send(Paused, "INCR n", largeSet, "PING")
	d.complete(always(":1"))
	if d.expect(":1"); !d.session.Paused() {
		t.Fatal("the session went on without its memory")
	}
	d.grantUntilParsed()
	if len(d.calls) != 1 || d.calls[0].Arrived != time.Second {
		t.Fatalf("the command made these calls, which should be one, dated before its wait: %v", d.calls)
	}
	d.complete(always("+OK"))
	d.expect("+OK +PONG")
	d.expectNothingHeld()
}

func TestACommandThatGetsNoMemoryInTimeIsRefused(t *testing.T) {
	d := drive(t)
	d.send(Paused, largeSet, "PING")
	if d.wait(d.session.WakeAt() - d.now); d.now != time.Second+maxMemoryWait {
		t.Fatalf("the session asked to be woken at %v", d.now)
	}
	d.parse(NeedsInput)
	d.expect("-TRYAGAIN +PONG")
	d.expectNothingHeld()
}

func TestACommandThatPausesInATransactionTakesEffectOnce(t *testing.T) {
	d := drive(t)
	d.send(Paused, "WATCH k", "MULTI", "INCR k", "PING", "EXEC")
	if grants := d.grantUntilParsed(); grants != 3 {
		t.Errorf("WATCH and two queued commands waited %d times", grants)
	}
	if watches := d.complete(always("$0\r\n")); watches != 1 || len(d.calls) != 1 {
		t.Fatalf("WATCH made %d calls, and EXEC %d", watches, len(d.calls))
	}
	if body := strings.ToLower(string(d.calls[0].Request.Body)); strings.Count(body, "incr") != 1 || strings.Count(body, "pong") != 1 {
		t.Errorf("the transaction is %q", body)
	}
	d.complete(always("*0"))
	d.expect("+OK +OK +QUEUED +QUEUED *0")
	d.expectNothingHeld()
}

func TestParseReturnsInALongPipeline(t *testing.T) {
	d := drive(t)
	d.send(HasMore, slices.Repeat([]string{"PING"}, commandsPerParse+1)...)
	d.expect("+PONG" + strings.Repeat(" +PONG", commandsPerParse-1))
	d.parse(NeedsInput)
	d.expect("+PONG")
}

func TestACommandForManyGroupsAsksThemInTurns(t *testing.T) {
	d := drive(t)
	d.groups = 2*maxGroupsAsked + 1
	d.send(NeedsInput, "DBSIZE", "INCR n")
	for _, want := range []int{maxGroupsAsked, maxGroupsAsked, 1} {
		d.expect("")
		if asked := d.complete(func(call *Call) string { return fmt.Sprint(":", *call.Group) }); asked != want {
			t.Fatalf("%d groups were asked at once; want %d", asked, want)
		}
	}
	d.complete(always(":1"))
	d.expect(fmt.Sprint(":", d.groups*(d.groups-1)/2, " :1"))
	d.expectNothingHeld()
}

func TestAFlushThatRunsOutOfTimeAsksNoMoreGroups(t *testing.T) {
	d := drive(t)
	d.groups = maxGroupsAsked + 1
	d.send(NeedsInput, "FLUSHALL")
	d.wait(StartWithin + 1)
	if d.complete(always("+OK")); len(d.calls) != 0 {
		t.Errorf("%d more groups were asked", len(d.calls))
	}
	d.expect("-UNKNOWN")
	d.expectNothingHeld()
}

func TestStopEndsTheWaitAfterAWrongPassword(t *testing.T) {
	d := drive(t)
	d.send(Paused, "AUTH someone guess", "PING")
	d.wait(auth.WrongPasswordDelay - 1)
	d.parse(Paused)
	d.expect("")
	d.session.Stop()
	d.wait(0)
	d.parse(Ended)
	d.expect("-WRONGPASS")
}

func (*driver) UseOrphans(use func(*compat.Orphans)) { use(new(compat.Orphans)) }
