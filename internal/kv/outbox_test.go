package kv

import (
	"bytes"
	"cmp"
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/kv/keyspace"
	"github.com/tarrow/holdfast/internal/level"
)

const publishScript = "redis.call(ARGV[1], ARGV[2], ARGV[3]) return 1"

// publish runs a script in the slot of {a}, and returns what it has queued. The group stands for the source with the given number.
func (g *group) publish(source cluster.GroupID, channel, text string, after ...MessageID) (id MessageID) {
	verb := "SPUBLISH"
	if channel == "news" {
		verb = "PUBLISH"
	}
	req := mustPrepare(g.t, "EVAL", publishScript, "1", "{a}", verb, channel, text)
	req.After = appendMessageIDs(nil, after)
	if reply := g.submit(req); HasMessageIDs(reply) {
		if _, queued, _ := DetachMessageIDs(reply, 1); len(queued) > 0 {
			id = queued[0]
			id.Source = source
		}
	}
	return id
}

func (g *group) excerpt(slot uint16) *Excerpt {
	e, ok := ReadExcerpt(g.submit(ReadBacklog(slot, 0)))
	if !ok {
		g.t.Fatal("the backlog could not be read")
	}
	return &e
}

// posts applies a write, and returns its reply and the texts that it has posted. A loss reads as "lost".
func (g *group) posts(req Request) (reply []byte, texts []string) {
	g.stamp(&req)
	result := g.apply(req)
	for _, post := range result.Posts {
		items, _ := splitItems(nil, post.Body)
		for pair := range slices.Chunk(items[1:], 2) {
			if message, erased := readMessage(pair[0], pair[1]); erased {
				texts = append(texts, "lost")
			} else {
				texts = append(texts, string(message.Text[:min(len(message.Text), 8)]))
			}
		}
	}
	return result.Reply, texts
}

func (g *group) wantDelivery(e *Excerpt, source cluster.GroupID, want string) InboxMarks {
	g.t.Helper()
	reply, texts := g.posts(e.Delivery(source))
	marks, _, ok := Delivered(reply)
	if got := strings.Join(texts, " "); !ok || got != want {
		g.t.Errorf("the delivery has posted %q, and got %q; want %q", got, reply, want)
	}
	return marks
}

func (g *group) trim(marks InboxMarks) { g.submit(TrimOutbox([]InboxMarks{marks})) }

func TestADeliveryThatIsLateOrRepeatedPostsNothingTwice(t *testing.T) {
	source, target := newGroup(t), newGroup(t)
	source.publish(1, "news", "a")
	early := source.excerpt(0)
	source.publish(1, "news", "b")
	marks := target.wantDelivery(source.excerpt(0), 1, "a b")
	source.publish(1, "news", "c")
	source.want("OK", "FLUSHALL")
	target.want("OK", "FLUSHALL")
	target.open(target.snapshot())
	target.wantDelivery(early, 1, "")
	source.trim(marks)
	source.open(source.snapshot())
	source.trim(target.wantDelivery(source.excerpt(0), 1, "c"))
	if keys := source.count(keyspace.SpaceOutbox); keys != 1 || !source.machine.HasOutbox() {
		t.Errorf("%d keys are left; want only the totals", keys)
	}
}

func TestAnItemWaitsForTheOneThatItFollows(t *testing.T) {
	first, second, target := newGroup(t), newGroup(t), newGroup(t)
	a := first.publish(1, "news", "a")
	b := second.publish(2, "news", "b", a)
	second.publish(2, "news", "c")
	first.publish(1, "news", "d", b)
	second.trim(target.wantDelivery(second.excerpt(0), 2, ""))
	if WasPosted(target.submit(CheckPosted(b))) || second.excerpt(0).IsEmpty() {
		t.Error("an item that waits is taken for posted")
	}
	target.wantDelivery(first.excerpt(0), 1, "a b c d")
	if keys := target.count(keyspace.SpaceWatches); keys != 2 || !WasPosted(target.submit(CheckPosted(b))) {
		t.Errorf("%d keys are left; want only the marks", keys)
	}
}

func TestAnItemIsGivenUpOnlyIfItsSourceIsSilent(t *testing.T) {
	source, target := newGroup(t), newGroup(t)
	source.publish(1, "news", "a")
	early, b := source.excerpt(0), source.publish(1, "news", "b")
	var texts []string
	for step := range 4 {
		if step == 1 {
			target.wantDelivery(early, 1, "a")
		}
		if _, texts = target.posts(AwaitPosted(b)); (len(texts) > 0) != (step == 3) {
			t.Errorf("step %d has posted %q", step, texts)
		}
		target.now += awaitItemMilli * 2 / 3
	}
	if target.wantDelivery(source.excerpt(0), 1, ""); !slices.Equal(texts, []string{"lost"}) {
		t.Errorf("the subscribers were told %q", texts)
	}
}

// The slot has been restored without its marks, so the item that the others follow will never be seen.
func TestItemsThatWaitInACircleAreGivenUp(t *testing.T) {
	first, second, target := newGroup(t), newGroup(t), newGroup(t)
	a := first.publish(1, "news", "a")
	first.trim(newGroup(t).wantDelivery(first.excerpt(0), 1, "a"))
	first.publish(1, "news", "c", second.publish(2, "news", "b", a))
	target.wantDelivery(second.excerpt(0), 2, "")
	target.wantDelivery(first.excerpt(0), 1, "")
	target.now += awaitItemMilli
	target.wantDelivery(first.excerpt(0), 1, "lost b c")
}

func TestAWritePostsInItsOwnSlotUnlessThatWouldOvertake(t *testing.T) {
	g := newGroup(t)
	own := mustPrepare(t, "EVAL", publishScript, "1", "{a}", "SPUBLISH", "{a}", "own")
	if _, texts := g.posts(own); len(texts) != 1 || g.machine.HasOutbox() {
		t.Errorf("the write has posted %q", texts)
	}
	behind := own
	behind.After = AppendMessageID(nil, MessageID{own.Slot, 2, 1})
	for _, req := range []Request{behind, own} {
		if _, texts := g.posts(req); len(texts) > 0 {
			t.Error("a message has overtaken another")
		}
	}
}

func TestAFullBacklogClosesItsSubscribersAndLeavesRoomForOthers(t *testing.T) {
	source, target, large := newGroup(t), newGroup(t), strings.Repeat("x", MaxValue)
	for range 2 * outboxBytes / MaxValue {
		source.publish(1, "news", large)
	}
	target.wantDelivery(source.excerpt(source.publish(1, "{b}", large).Slot), 1, "xxxxxxxx")
	for range outboxBytes / 2 / MaxValue {
		source.trim(target.wantDelivery(source.excerpt(0), 1, "xxxxxxxx"))
	}
	source.publish(1, "news", "later")
	target.wantDelivery(source.excerpt(0), 1, "lost later")
}

// A611: the source cannot trim, as when its disks are full, and the same connection publishes through another group.
func TestNoMessageOvertakesTheReportOfOneThatWasDropped(t *testing.T) {
	source, other, target, large := newGroup(t), newGroup(t), newGroup(t), strings.Repeat("x", MaxValue)
	const kept = outboxBytes / 2 / MaxValue
	var last MessageID
	for range kept + 1 {
		last = cmp.Or(source.publish(1, "news", large), last)
	}
	other.publish(2, "news", "later", last)
	var marks InboxMarks
	for i := range int64(kept) {
		excerpt, _ := ReadExcerpt(source.submit(ReadBacklog(0, source.excerpt(0).first+i)))
		marks = target.wantDelivery(&excerpt, 1, "xxxxxxxx")
	}
	target.wantDelivery(other.excerpt(0), 2, "")
	for range kept {
		source.trim(marks)
	}
	target.wantDelivery(source.excerpt(0), 1, "lost later")
}

// A611: a slot that moves makes its new group wait for the newest item of each backlog, and an adoption queues such a wait.
func TestAMoveFollowsTheReportOfADroppedMessage(t *testing.T) {
	source, large := newGroup(t), strings.Repeat("x", MaxValue)
	var dropped MessageID
	for range outboxBytes/2/MaxValue + 1 {
		dropped = source.publish(1, "news", large)
	}
	if newest, err := source.machine.newestQueued(); err != nil || newest[0].Number < dropped.Number {
		t.Errorf("a move would wait for %v, and the loss is reported at %d; %v", newest, dropped.Number, err)
	}
	if err := source.machine.queueBehind(2, []MessageID{{Number: 1}}); err != nil {
		t.Fatal(err)
	}
	excerpt, _ := ReadExcerpt(source.submit(ReadBacklog(0, source.excerpt(0).first+outboxBytes/2/MaxValue)))
	if next, _ := cutItem(excerpt.items); !bytes.Equal(decodeQueueItem(next).messages, lossOf(0)) {
		t.Error("another item has taken the number of the loss")
	}
}

// The second target stands for the first after restore-groups, which keeps no inbox.
func TestAMessageDoesNotWaitForOneThatALostInboxHadPosted(t *testing.T) {
	source, other, target, restored := newGroup(t), newGroup(t), newGroup(t), newGroup(t)
	first := source.publish(1, "news", "old")
	source.trim(target.wantDelivery(source.excerpt(0), 1, "old"))
	other.publish(2, "news", "new", first)
	var symptom error
	if _, texts := restored.posts(other.excerpt(0).Delivery(2)); len(texts) == 0 {
		symptom = errors.New("the message waits for one that its source has trimmed")
	}
	knownbug.Expect(t, "A610", symptom)
}

func TestAGroupThatHasLostItsLogsEndLosesNoLaterMessageInSilence(t *testing.T) {
	for clockStep, want := range map[int64]string{1000: "new", -1000: ""} {
		source, target := newGroup(t), newGroup(t)
		before := source.snapshot()
		source.publish(1, "news", "old")
		target.wantDelivery(source.excerpt(0), 1, "old")
		source.open(before)
		source.now += clockStep
		source.publish(1, "news", "new")
		if source.trim(target.wantDelivery(source.excerpt(0), 1, want)); want == "" {
			target.wantDelivery(source.excerpt(0), 1, "lost")
		}
	}
}

func TestAnInboxMovesWithItsSlot(t *testing.T) {
	h, first, second := newHandover(t), newGroup(t), newGroup(t)
	slot := uint16(movedSlot)
	first.publish(5, "{t}", "a")
	h.source.wantDelivery(first.excerpt(slot), 5, "a")
	h.begin()
	h.catchUp()
	second.publish(6, "{t}", "c", first.publish(5, "{t}", "b"))
	h.source.wantDelivery(second.excerpt(slot), 6, "")
	h.finish()
	h.target.wantDelivery(first.excerpt(slot), 5, "b c")
}

func TestWhatASlotPublishesAfterAMoveFollowsWhatItLeftBehind(t *testing.T) {
	h, channels := newHandover(t), newGroup(t)
	script := func(text string) Request {
		return mustPrepare(t, "EVAL", publishScript, "1", "{t}", "PUBLISH", "news", text)
	}
	h.source.submit(script("a"))
	h.run()
	h.target.submit(script("b"))
	channels.wantDelivery(h.target.excerpt(0), h.To, "")
	channels.wantDelivery(h.source.excerpt(0), h.From, "a b")
}

func TestAGroupIsNotRetiredWithMessagesLeft(t *testing.T) {
	g := newGroup(t)
	g.publish(2, "news", "a")
	if _, err := ReadMoveReport(g.submit(RetireGroup(2, 2))); err != errNoticesLeft {
		t.Errorf("with a message left, the error is %v", err)
	}
	g.trim(newGroup(t).wantDelivery(g.excerpt(0), 2, "a"))
	if report, err := ReadMoveReport(g.submit(RetireGroup(2, 2))); err != nil || !report.Ownership.Retired {
		t.Errorf("with none, the reply is %+v; error: %v", report, err)
	}
}

func TestARestoredGroupHasNoMessages(t *testing.T) {
	g := newGroup(t)
	g.publish(1, "news", "b", MessageID{0, 2, 1})
	g.wantDelivery(g.excerpt(0), 1, "")
	restored := g.snapshot()
	g.check(DropQueues(restored))
	if g.open(restored); g.count(keyspace.SpaceOutbox)+g.count(keyspace.SpaceWatches) > 0 {
		t.Error("a queue has been restored")
	}
}

func TestATentativeWriteThatPublishesEndsItsBatchAndKeepsItsID(t *testing.T) {
	g := newGroup(t)
	quiet := mustPrepare(t, "EVAL", "return redis.call('INCR', KEYS[1])", "1", "{a}")
	loud := mustPrepare(t, "ONCE", clientID(g.now, 1), "EVAL", "redis.call('INCR', KEYS[1]) "+publishScript, "1", "{a}", "SPUBLISH", "{a}", "text")
	if reply, texts := g.posts(Batch([]Request{Tentative(quiet), Tentative(loud), quiet})); string(reply) != "*2\r\n:1\r\n"+string(errPutOff) || len(texts) > 0 {
		t.Errorf("the batch got %q, and has posted %q", reply, texts)
	}
	for _, want := range []int{1, 0} {
		if _, texts := g.posts(loud); len(texts) != want {
			t.Errorf("%q were posted; want %d", texts, want)
		}
	}
	g.want(`"2"`, "GET", "{a}")
}

func TestATransactionPublishesUnderAnIDOnlyFromTheSixthLevelOn(t *testing.T) {
	for at, want := range map[level.Level]string{level.Fifth: string(errorReply(errMalformed)), level.Sixth: "*2\r\n:1\r\n:0\r\n"} {
		g, transaction := newGroupAt(t, at), Transaction{}
		transaction.Queue(toArgs("ONCE", clientID(g.now, 1), "INCR", "{a}"))
		transaction.QueuePost(toArgs("SPUBLISH", "{a}", "text"))
		req, _ := transaction.Exec()
		if reply := g.submit(req); string(reply) != want {
			t.Errorf("at level %d the reply is %q", at, reply)
		}
	}
}
