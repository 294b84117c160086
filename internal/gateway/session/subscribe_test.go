package session

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/auth"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/gateway/pubsub"
	"github.com/tarrow/holdfast/internal/kv"
)

// boardDriver answers its session's calls from a board.
type boardDriver struct {
	*driver
	board *kv.Board
}

func (d *boardDriver) serve(req kv.Request) []byte {
	result, _ := d.board.Serve(nil, &req, 1, 0, func(uint32) {})
	return result.Reply
}

// answer leaves the looks that park and find nothing.
func (d *boardDriver) answer() {
	calls := d.calls
	d.calls = nil
	for _, call := range calls {
		if reply := d.serve(call.Request); call.Request.Parks && kv.Takers(reply) == 0 {
			d.calls = append(d.calls, call)
		} else {
			d.session.Complete(call, reply, core.Answered, d.now)
		}
	}
	d.wait(0)
}

func (d *boardDriver) post(channel, text string) {
	d.serve(kv.Post(kv.PlainChannel+kv.Topic(channel), []byte(text)))
}

func (d *driver) output() (text string) {
	for d.session.HasReplies() {
		out := d.session.TakeReplies()
		encoded, _ := out.Encode(nil)
		text += string(encoded)
		d.session.Sent(out, true, d.now)
	}
	return text
}

func subscribed(t *testing.T, commands ...string) *boardDriver {
	d := &boardDriver{driver: drive(t), board: kv.NewBoard(nil, nil)}
	d.send(NeedsInput, commands...)
	d.answer()
	d.output()
	return d
}

func TestANewChannelGetsNoEarlierMessage(t *testing.T) {
	d := subscribed(t, "SUBSCRIBE a")
	d.post("b", "early")
	d.send(NeedsInput, "SUBSCRIBE b")
	d.answer()
	d.post("b", "late")
	d.answer()
	d.answer()
	if got := d.output(); strings.Contains(got, "early") || strings.Count(got, "late") != 1 {
		t.Errorf("got %q", got)
	}
	d.session.EndInput(true, d.now)
	if d.expectNothingHeld(); string(d.audience.Report("channels", kv.PlainChannel, make([][]byte, 2))) != "*0\r\n" {
		t.Error("the node still counts the subscriptions")
	}
}

func TestASlowSubscriberIsCutOffAtTheLimit(t *testing.T) {
	d := subscribed(t, "SUBSCRIBE a")
	const size = 100 << 10
	for sent := 0; !d.closed; sent += size {
		d.post("a", strings.Repeat("x", size))
		if d.answer(); d.closed && sent < pubsub.MaxUnsentMessages-2*size || sent > pubsub.MaxUnsentMessages {
			t.Fatalf("after %d bytes, closed is %v", sent, d.closed)
		}
	}
	d.output()
	d.expectNothingHeld()
}

func TestARefusedSubscriptionClosesItsConnection(t *testing.T) {
	d := drive(t)
	d.send(NeedsInput, "SUBSCRIBE a")
	d.complete(always("-TRYAGAIN later"))
	if d.expect("-TRYAGAIN"); !d.closed {
		t.Error("it is open")
	}
	d.expectNothingHeld()
}

func TestPostsShareACallAndFollowEarlierWrites(t *testing.T) {
	d := drive(t)
	d.send(NeedsInput, "SET k v", "PUBLISH a 1", "PUBLISH b 2", "SPUBLISH c 3")
	for _, reply := range []string{"+OK", "+OK", "-UNKNOWN perhaps"} {
		if calls := d.complete(always(reply)); calls != 1 {
			t.Fatalf("%d calls were made at once", calls)
		}
	}
	d.expect("+OK :0 :0 -UNKNOWN")
	d.expectNothingHeld()
}

func TestRightsBindPublishersAndSubscribers(t *testing.T) {
	login := func(d *driver, rights auth.Rights) {
		d.users.SetUsers(map[string]auth.User{"u": {Rights: rights, Passwords: []auth.Hash{auth.HashOf("p")}}})
	}
	for command, needs := range map[string]auth.Rights{
		"PUBLISH a b": auth.Write, "SPUBLISH a b": auth.Write, "SUBSCRIBE a": auth.Read, "SSUBSCRIBE a": auth.Read,
		"PSUBSCRIBE a": auth.Read | auth.Scan, "PUBSUB CHANNELS": auth.Read | auth.Scan, "PUBSUB NUMSUB a": auth.Read,
		"SUBSCRIBE a __keyevent@0__:set": auth.Read | auth.Scan, "SUBSCRIBE __keyspace@0__:k": auth.Read,
	} {
		for _, lacks := range []auth.Rights{auth.Read, auth.Write, auth.Scan} {
			d := drive(t)
			login(d, auth.AllRights&^lacks)
			d.send(NeedsInput, "AUTH u p", command)
			if got := d.output(); strings.Contains(got, "NOPERM") != needs.Has(lacks) {
				t.Errorf("without %v, %s got %q", lacks, command, got)
			}
		}
	}
	d := &boardDriver{driver: drive(t), board: kv.NewBoard(nil, nil)}
	login(d.driver, auth.Read)
	d.send(NeedsInput, "AUTH u p", "SUBSCRIBE a")
	d.answer()
	login(d.driver, auth.Write)
	d.post("a", "secret")
	if d.answer(); strings.Contains(d.output(), "secret") || !d.closed {
		t.Error("a user who has lost the right still listens")
	}
}

// Each look is served before a change, and its reply comes after it.
func TestMessagesArriveWhileTheSubscriptionsKeepChanging(t *testing.T) {
	d := subscribed(t, "SUBSCRIBE steady")
	d.post("steady", "news")
	for i := range 3 {
		calls := d.calls
		d.calls = nil
		d.send(NeedsInput, fmt.Sprint("SUBSCRIBE ", i))
		d.answer() // the command's own look
		for _, call := range calls {
			d.session.Complete(call, d.serve(call.Request), core.Answered, d.now)
		}
	}
	if got := d.output(); strings.Count(got, "news") != 1 {
		t.Errorf("got %q", got)
	}
}

// So it is if channels are dropped, though each such command waits for a look of its own.
func TestMessagesArriveWhileChannelsKeepBeingDropped(t *testing.T) {
	d := subscribed(t, "SUBSCRIBE steady 0 1 2")
	d.post("steady", "news")
	for i := range 3 {
		calls := d.calls
		d.calls = nil
		d.send(NeedsInput, fmt.Sprint("UNSUBSCRIBE ", i))
		for _, call := range calls {
			d.session.Complete(call, d.serve(call.Request), core.Answered, d.now)
		}
		d.answer()
	}
	if got := d.output(); strings.Count(got, "news") != 1 || strings.Count(got, "unsubscribe") != 3 {
		t.Errorf("got %q", got)
	}
}

// Looks are served and answered at random moments, among posts and changes.
func TestASubscriberThatChangesChannelsGetsEachMessageOnceAndInOrder(t *testing.T) {
	for seed := range uint64(200) {
		random, d := rand.New(rand.NewPCG(seed, 0)), subscribed(t, "SUBSCRIBE 0")
		served, confirmed, asked, posted, got := map[*Call][]byte{}, 1, 1, 0, ""
		for range 300 {
			switch step := random.IntN(5); {
			case step == 0:
				d.post(fmt.Sprint(random.IntN(confirmed)), fmt.Sprint("#", posted))
				posted++
			case step == 1 && asked == confirmed:
				d.send(NeedsInput, fmt.Sprint("SUBSCRIBE ", asked))
				asked++
			default:
				i := random.IntN(len(d.calls))
				if call := d.calls[i]; served[call] == nil || call.Request.Parks && kv.Takers(served[call]) == 0 {
					served[call] = d.serve(call.Request)
				} else {
					d.calls = slices.Delete(d.calls, i, i+1)
					d.session.Complete(call, served[call], core.Answered, d.now)
					d.wait(0)
				}
			}
			got += d.output()
			confirmed = 1 + strings.Count(got, "subscribe")
		}
		d.answer()
		d.answer()
		messages := strings.Split(got+d.output(), "#")[1:]
		for i := range max(posted, len(messages)) {
			if i >= len(messages) || !strings.HasPrefix(messages[i], fmt.Sprint(i, "\r")) {
				t.Fatalf("with seed %d, message %d of %d is missing or out of place", seed, i, posted)
			}
		}
	}
}

func TestANewChannelsEarlierMessagesAreNotFetched(t *testing.T) {
	d := subscribed(t, "SUBSCRIBE quiet")
	d.post("busy", "early")
	d.send(NeedsInput, "SUBSCRIBE busy")
	for range 3 {
		d.answer()
		for _, call := range d.calls {
			if reply := d.serve(call.Request); kv.Takers(reply) > 0 {
				t.Fatalf("a look fetches %q", reply)
			}
		}
	}
}

// fullAccount has no memory while it is full.
type fullAccount struct {
	unlimitedAccount
	full bool
}

func (a *fullAccount) MayKeep(int) bool { return !a.full }

func TestASubscriberWaitsOutAShortageOfMemory(t *testing.T) {
	for _, command := range []string{"SUBSCRIBE a", "PSUBSCRIBE a*"} {
		for shortage, closed := range map[time.Duration]bool{time.Second: false, 2 * pubsub.WaitForMemory: true} {
			d, memory := subscribed(t, command), &fullAccount{full: true}
			d.session.replies = memory
			d.post("a", "first")
			d.answer()
			d.post("a", "second")
			for began := d.now; d.now-began < shortage && !d.closed; d.wait(d.session.WakeAt() - d.now) {
				if len(d.calls) > 0 || d.session.WakeAt() == 0 {
					t.Fatalf("%s: the session makes %d calls meanwhile, and wakes at %v", command, len(d.calls), d.session.WakeAt())
				}
			}
			memory.full = false
			d.wait(pubsub.CheckMemoryEvery)
			d.answer()
			if got := d.output(); d.closed != closed || !closed && (strings.Count(got, "first") != 1 || !strings.HasSuffix(got, "second\r\n")) {
				t.Errorf("%s: after a shortage of %v the subscriber got %q; closed is %t", command, shortage, got, d.closed)
			}
		}
	}
}

func TestASubscriberMayLeaveWhileItWaitsForMemory(t *testing.T) {
	d, memory := subscribed(t, "SUBSCRIBE a"), &fullAccount{full: true}
	d.session.replies = memory
	d.post("a", "text")
	d.answer()
	memory.full = false
	d.send(NeedsInput, "RESET")
	d.wait(pubsub.CheckMemoryEvery)
	if got := d.output(); len(d.calls) > 0 || strings.Contains(got, "text") || d.session.WakeAt() != 0 {
		t.Errorf("it got %q, makes %d calls, and wakes at %v", got, len(d.calls), d.session.WakeAt())
	}
}

func TestAUserWhoMayNoLongerScanHearsOfNoMoreKeys(t *testing.T) {
	d := &boardDriver{driver: drive(t), board: kv.NewBoard(nil, nil)}
	d.setUser("rights = ['read', 'scan']")
	d.send(NeedsInput, "AUTH app pw", "SUBSCRIBE __keyevent@0__:set")
	d.answer()
	d.setUser("rights = ['read']")
	d.post("__keyevent@0__:set", "secret")
	if d.answer(); strings.Contains(d.output(), "secret") || !d.closed {
		t.Error("it still listens")
	}
}

// A1254. After a close, go-redis and redis-py name all of a connection's shard channels in one command.
func TestOneCommandSubscribesToShardChannelsOfSeveralSlots(t *testing.T) {
	d := subscribed(t)
	d.serve(kv.Post(kv.ShardChannel+"b", []byte("early")))
	d.send(NeedsInput, "SSUBSCRIBE a b {a}c")
	d.settleDown()
	if got := strings.Join(strings.Fields(d.output()), " "); got != "*3 $10 ssubscribe $1 a :1 *3 $10 ssubscribe $1 b :2 *3 $10 ssubscribe $4 {a}c :3" {
		t.Fatalf("got %q", got)
	}
	for _, channel := range []kv.Topic{"a", "b", "{a}c"} {
		d.serve(kv.Post(kv.ShardChannel+channel, []byte("late")))
	}
	if d.settleDown(); strings.Count(d.output(), "smessage") != 3 {
		t.Error("the three later messages did not come, or an earlier one did")
	}
	d.session.EndInput(true, d.now)
	d.expectNothingHeld()
}

func TestASubscriptionThatFailsInOneSlotClosesItsConnection(t *testing.T) {
	d := subscribed(t)
	d.send(NeedsInput, "SSUBSCRIBE a b")
	refused := d.calls[0]
	d.calls = d.calls[1:]
	d.session.Complete(refused, core.ReplyBusy, core.Refused, d.now)
	if d.settleDown(); !d.closed || d.session.subscriber.HasTopics() {
		t.Errorf("closed is %t, after %q", d.closed, d.output())
	}
}
