package kv

import (
	"testing"

	"github.com/tarrow/holdfast/internal/level"
)

// announce runs a script that publishes, and returns its posts as one.
func (g *group) announce() (joined Request) {
	g.machine.BeginEntry(Place{1, g.tickets + 1})
	_, posts := DetachPosts(g.submit(mustPrepare(g.t, "EVAL", "redis.call('PUBLISH', 'news', 'text')", "0")))
	for _, post := range posts {
		joined.JoinPost(&post)
	}
	joined.Write = true
	return joined
}

func (g *group) dueNotices() NoticeBatch { return NoticesIn(g.submit(DueNotices())) }

func TestAMessageIsLostOnlyIfItsReceiptIsMissing(t *testing.T) {
	const hour = 3_600_000
	for name, c := range map[string]struct {
		posted       bool
		ahead, after int64 // the channel's clock is ahead, and the receipt is asked for after so long
		lost         bool
	}{
		"posted":                  {true, 0, noticeDueMilli, false},
		"not posted":              {false, 0, noticeDueMilli, true},
		"posted, clock ahead":     {true, hour, noticeDueMilli, false},
		"posted, clock behind":    {true, -hour, noticeDueMilli, false},
		"not posted, clock ahead": {false, hour, noticeDueMilli, true},
		"posted, a minute later":  {true, 0, 59_000, false},
		"not posted, asked later": {false, 0, hour, true},
	} {
		writer, channel := newGroup(t), newGroup(t)
		channel.now += c.ahead
		if post := writer.announce(); c.posted {
			channel.submit(*post.Erased())
		}
		if early := writer.dueNotices(); len(early.Notices) > 0 {
			t.Errorf("%s: a notice is due at once", name)
		}
		writer.now, channel.now = writer.now+c.after, channel.now+c.after
		channel.settle()
		notices := writer.dueNotices().Notices
		if losses, answered := PostOfLosses(notices, channel.submit(FindReceipts(notices))); !answered || (losses.Body != nil) != c.lost {
			t.Errorf("%s: answered is %t, and the losses are %q", name, answered, losses.Body)
		}
	}
}

func TestABatchThatIsSettledAgainTakesNoLaterNotice(t *testing.T) {
	g := newGroup(t)
	g.announce()
	g.now += noticeDueMilli
	batch := g.dueNotices()
	g.submit(batch.Settle(map[uint16]bool{0: true}))
	if left := g.dueNotices(); len(left.Notices) > 0 || g.machine.MayHaveNotices() {
		t.Fatalf("%d notices are left", len(left.Notices))
	}
	g.announce()
	g.submit(batch.Settle(map[uint16]bool{0: true}))
	g.now += noticeDueMilli
	if g.open(g.snapshot()); !g.machine.MayHaveNotices() || len(g.dueNotices().Notices) != 1 {
		t.Error("the later notice is gone")
	}
}

func TestNoticesForAGroupThatStaysDownDoNotPileUp(t *testing.T) {
	g := newGroup(t)
	for range maxNotices {
		g.announce()
	}
	for _, want := range []int{maxNotices, maxNotices, 1, 1} {
		g.now += 100_000
		batch := g.dueNotices()
		if len(batch.Notices) != want {
			t.Fatalf("%d notices are due; want %d", len(batch.Notices), want)
		}
		g.submit(batch.Settle(nil))
	}
}

func TestAScriptLeavesNoNoticeBelowTheFifthLevel(t *testing.T) {
	g := newGroupAt(t, level.Fourth)
	if post, want := g.announce(), Post(PlainChannel+"news", []byte("text")); string(post.Body) != string(want.Body) || g.machine.MayHaveNotices() {
		t.Errorf("its post is %q", post.Body)
	}
}
