package session

import (
	"slices"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
)

const once = "ONCE 01920f3a-7b1c-7d2e-8f40-123456789abc "

func (*driver) NextWatchNumber() uint64 { return 1 }
func (*driver) Origin() kv.Watcher      { return kv.Watcher{} }

// transact returns what the session sends for some commands, which semicolons separate, or else its reply to EXEC.
func transact(t *testing.T, library, watched, commands string) (sent *kv.Request, refusal string) {
	d := drive(t)
	d.session = New(d, &d.Unlimited, Options{}, d.now)
	d.send(NeedsInput, "CLIENT SETINFO LIB-NAME "+library)
	if watched != "" {
		d.send(NeedsInput, "WATCH "+watched)
		d.complete(always("$0\r\n"))
	}
	d.send(NeedsInput, slices.Concat([]string{"MULTI"}, strings.Split(commands, ";"), []string{"EXEC"})...)
	if len(d.calls) > 0 {
		return &d.calls[0].Request, ""
	}
	replies, _ := d.session.TakeReplies().Encode(nil)
	lines := slices.Collect(strings.Lines(string(replies)))
	return nil, strings.Fields(lines[len(lines)-1])[0]
}

// A read waits only for the writes that name its key.
func TestATransactionNamesEveryKeyOfItsHome(t *testing.T) {
	for _, command := range []string{"MSET {o}k 1 {h}key 1", "DEL {o}k {h}key", "MCAS {o}k a b {h}key a b", "MGET {o}k {h}key"} {
		sent, _ := transact(t, "none", "{h}watched", "SET {h}first 1;"+command)
		for _, key := range []string{"{h}watched", "{h}first", "{h}key"} {
			if !slices.Contains(sent.Keys, keyspace.Hash([]byte(key))) {
				t.Errorf("with %s, the request does not name %s", command, key)
			}
		}
	}
}

// An ID and the note of a WATCH are kept in the home, and a resend has no WATCH.
func TestAResendHasTheHomeOfItsWatchedTransaction(t *testing.T) {
	for _, c := range []struct {
		library, commands string
		runs              bool
	}{
		{"none", once + "INCR {b}orders;DECR {a}stock", false},
		{"none", once + "INCR {b}orders", false},
		{"none", once + "EVAL return(1) 0", false},
		{"none", once + "MSET {b}orders 1 {a}stock 1", false},
		{"ioredis", "INCR {b}orders;DECR {a}stock", false},
		{"ioredis", "PUBLISH news sold", false},

		{"none", "DECR {a}stock;" + once + "INCR {b}orders", true},
		{"none", "EXISTS {a}stock;" + once + "EVAL return(1) 0", true},
		{"none", "PING;PUBLISH news sold;" + once + "EVAL return(1) 0;DECR {a}stock", true},
		{"ioredis", "DECR {a}stock;INCR {b}orders", true},
		{"ioredis", "GET {b}orders", true},
		{"redis-py", "INCR {b}orders;DECR {a}stock", true},
		{"none", "INCR {b}orders;DECR {a}stock", true},
		{"none", "EVAL return(1) 0", true},
	} {
		sent, refusal := transact(t, c.library, "{a}stock", c.commands)
		resent, _ := transact(t, c.library, "", c.commands)
		switch {
		case !c.runs && refusal != "-CROSSSLOT", c.runs && sent == nil:
			t.Errorf("%s from %s got %q", c.commands, c.library, refusal)
		case c.runs && int(sent.Slot) != cluster.Slot([]byte("a")):
			t.Errorf("%s ran outside the watched slot", c.commands)
		case c.runs && sent.Once && resent.Slot != sent.Slot:
			t.Errorf("the resend of %s has another home", c.commands)
		}
	}
}

func TestAWatchedTransactionFollowsARefusalInAnyOfItsSlots(t *testing.T) {
	for _, library := range []string{"none", "go-redis"} {
		d := drive(t)
		d.run("CLIENT SETINFO LIB-NAME " + library)
		d.pipeline("WATCH a")
		d.expectCalls("$0\r\n", 1)
		d.expect("+OK")
		d.pipeline("SET b 1", "MULTI", "SET a 2", "SET b 2", "EXEC")
		d.expectCalls("-TRYAGAIN busy", 1)
		d.expect("-TRYAGAIN +OK +QUEUED +QUEUED *-1")
		d.expectNothingHeld()
	}
}

func TestARefusedReadAcrossSlotsIsInDoubtOnlyBeforeAWrite(t *testing.T) {
	for later, want := range map[string]string{"GET c": "-TRYAGAIN", "SET c 1": "-UNKNOWN"} {
		d := drive(t)
		d.run("CLIENT SETINFO LIB-NAME ioredis")
		d.pipeline("MGET a b", later)
		d.expectCalls("-TRYAGAIN busy", 2)
		d.expect(want + " -TRYAGAIN")
	}
}

func TestAQueuedCommandAcrossSlotsFollowsTheRedirectOfItsHome(t *testing.T) {
	d := driveSick(t)
	d.send(NeedsInput, "SET a old")
	d.expect("-MOVED")
	d.send(NeedsInput, "MULTI", "MSET a new b new", "EXEC")
	d.expect("+OK -MOVED -EXECABORT")
}
