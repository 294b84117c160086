package session

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/resp"
)

const readBytes = 2000

// driveAtRate has memory to spare.
func driveAtRate(t *testing.T, rate int, library string) *driver {
	d := drive(t)
	d.session, d.groupsAnswer = New(d, &d.Unlimited, Options{}, d.now), oneForEach
	d.setUser(fmt.Sprint("rights = ['read', 'write', 'scan']\nrate = ", rate))
	d.send(NeedsInput, "AUTH app pw", "CLIENT SETINFO LIB-NAME "+library)
	d.expect("+OK +OK")
	return d
}

// spendRate has the user's other connections take all the turns of some time.
func (d *driver) spendRate(span time.Duration) {
	other := New(d, &d.Unlimited, Options{}, d.now)
	other.Receive([]byte("AUTH app pw\r\n"), d.now)
	other.Parse(d.now)
	for grant, at := other.Credential().Grant(), d.now; at < d.now+span; {
		at, _ = grant.TakeTurn(1, d.now, d.now+time.Hour)
	}
}

// serve gives a session its input in small reads, and answers its calls, until it is idle. It returns the replies' lines.
func (d *driver) serve(commands ...string) (replies []string) {
	reads := slices.Collect(slices.Chunk([]byte(strings.Join(commands, "\r\n")+"\r\n"), readBytes))
	for progress := NeedsInput; ; {
		switch {
		case progress == NeedsInput && len(reads) > 0:
			d.session.Receive(reads[0], d.now)
			reads, progress, d.unread = reads[1:], HasMore, len(reads) > 1
		case progress != NeedsInput && !d.session.Paused():
			progress = d.session.Parse(d.now)
		case d.session.HasReplies():
			out := d.session.TakeReplies()
			encoded, _ := out.Encode(nil)
			replies = slices.AppendSeq(replies, strings.Lines(string(encoded)))
			d.session.Sent(out, true, d.now)
			d.advance()
		case d.session.Idle() && progress == NeedsInput:
			return replies
		default:
			if d.advance(); d.complete(d.groupsAnswer) == 0 && !d.session.HasReplies() {
				d.wait(d.session.WakeAt() - d.now)
			}
		}
	}
}

func oneForEach(call *Call) string {
	if call.batch == nil || !call.batch.wrapped {
		return ":1"
	}
	count := len(slices.Collect(call.Request.Parts()))
	return strings.TrimSpace(string(resp.AppendArray(nil, count)) + strings.Repeat(":1\r\n", count))
}

// firstWords returns that of each reply, once for each run of the same.
func firstWords(replies []string) string {
	var words []string
	for _, reply := range replies {
		words = append(words, strings.Fields(reply)[0])
	}
	return strings.Join(slices.Compact(words), " ")
}

func TestAUserIsSlowedToItsRate(t *testing.T) {
	d := driveAtRate(t, 50, "none")
	began := d.now
	for range 250 {
		if got := firstWords(d.serve("INCR n")); got != ":1" {
			t.Fatalf("a command got %s", got)
		}
	}
	if took := d.now - began; took < 4800*time.Millisecond || took > 5*time.Second {
		t.Errorf("250 commands took %v at 50 a second", took)
	}
}

func TestACommandWhoseTurnIsTooFarOffIsRefusedWithThoseBehindIt(t *testing.T) {
	d := driveAtRate(t, 1, "none")
	replies := d.serve("INCR n", "INCR n", "INCR n", "INCR n", "PING")
	if got := firstWords(replies); got != ":1 -TRYAGAIN +PONG" || replies[1] != ":1\r\n" || len(replies) != 5 {
		t.Errorf("the replies are %q", replies)
	}
	d.expectNothingHeld()
}

func TestEveryCommandThatAsksAGroupCountsAgainstTheRate(t *testing.T) {
	for _, command := range []string{"KEYS *", "RANDOMKEY", "WATCH n", "SUBSCRIBE news", "PUBLISH news x", "BLPOP n 1", "MGET a b"} {
		d := driveAtRate(t, 1, "none")
		d.serve("INCR n")
		d.session.Receive([]byte(command+"\r\n"), d.now)
		d.session.Parse(d.now)
		if d.advance(); len(d.calls) > 0 {
			t.Errorf("%s did not wait for its turn", command)
		}
		if d.wait(time.Second); len(d.calls) == 0 {
			t.Errorf("%s did not start at its turn", command)
		}
	}
}

func TestNoCommandPassesOneThatItsRateHasRefused(t *testing.T) {
	for _, count := range []int{300, 2 * MaxUnanswered} {
		for _, library := range []string{"none", "go-redis", "ioredis", "redis-py"} {
			replies := driveAtRate(t, 20, library).serve(slices.Repeat([]string{"RPUSH a-list an-element"}, count)...)
			if words := firstWords(replies); !strings.HasPrefix(words, ":1 -") || strings.Count(words, ":1") > 1 {
				t.Errorf("%d writes of %s got %s", count, library, words)
			}
		}
	}
	if words := firstWords(driveAtRate(t, 20, "ioredis").serve(slices.Repeat([]string{"GET k"}, 100)...)); words != ":1 -TRYAGAIN" {
		t.Errorf("reads got %s", words)
	}
}

func TestARefusalForTheRateIsWordedForTheLibrary(t *testing.T) {
	for command, want := range map[string]string{
		"EVAL return(1) 2 {q}:stalled {q}:completed": "ECONNREFUSED",
		"XREAD BLOCK 0 STREAMS offers $":             "TRYAGAIN\t",
	} {
		d := driveAtRate(t, 20, "ioredis")
		d.spendRate(2 * time.Second)
		if reply := d.serve(command)[0]; !strings.Contains(reply, want) {
			t.Errorf("%s got %q", command, reply)
		}
	}
}

func TestSocketIOsMessagesWaitForTheirTurnsHoweverLong(t *testing.T) {
	d := driveAtRate(t, 20, "ioredis")
	began := d.now
	replies := d.serve(slices.Repeat([]string{"PUBLISH socket.io#/# hello"}, 200)...)
	if words, took := firstWords(replies), d.now-began; words != ":0" || len(replies) != 200 || took < 9*time.Second {
		t.Errorf("200 messages got %s in %v", words, took)
	}
}

func TestAWriteThatWaitsForItsTurnDoesNotOutliveItsClient(t *testing.T) {
	d := driveAtRate(t, 10, "none")
	d.spendRate(800 * time.Millisecond)
	d.send(NeedsInput, "SET k old")
	d.session.EndInput(true, d.now)
	d.wait(AbandonAfter)
	if d.wait(time.Second); len(d.calls) > 0 {
		t.Error("the write was sent")
	}
}

func TestATransactionOfMoreCommandsThanTheRateRunsAndIsPaidFor(t *testing.T) {
	d := driveAtRate(t, 50, "none")
	transaction := slices.Concat([]string{"MULTI"}, slices.Repeat([]string{"INCR n"}, 80), []string{"EXEC"})
	if words := firstWords(d.serve(transaction...)); words != "+OK +QUEUED :1" {
		t.Fatalf("it got %s", words)
	}
	if words := firstWords(d.serve("INCR n")); words != ":1" {
		t.Errorf("the next command got %s", words)
	}
	if words := firstWords(d.serve(transaction...)); words != "+OK +QUEUED -TRYAGAIN" {
		t.Errorf("a second transaction got %s", words)
	}
	if d.wait(time.Second); firstWords(d.serve(transaction...)) != "+OK +QUEUED :1" {
		t.Error("it was refused once the debt was small")
	}
	if d.setUser("rights = ['read', 'write']\nrate = 5000"); firstWords(d.serve(slices.Concat([]string{"MULTI"}, slices.Repeat([]string{"INCR n"}, 1000), []string{"EXEC"})...)) != "+OK +QUEUED :1" {
		t.Error("the debt outlived its rate")
	}
}
