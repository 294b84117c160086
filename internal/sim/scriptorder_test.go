package sim

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/level"
)

// The first script's node is slow to hear that it has run, and the second's is not.
func TestScriptsMessagesArriveInTheOrderOfTheirCommits(t *testing.T) {
	t.Run("in their own slot", func(t *testing.T) { raceTwoScripts(t, "SSUBSCRIBE", "SPUBLISH", 1) })
	t.Run("in another group", func(t *testing.T) { raceTwoScripts(t, "SSUBSCRIBE", "SPUBLISH", 0) })
	t.Run("on a plain channel", func(t *testing.T) { raceTwoScripts(t, "SUBSCRIBE", "PUBLISH", 0) })
}

func raceTwoScripts(t *testing.T, subscribe, publish string, g cluster.GroupID) {
	a := newAnnouncing(t, level.Newest, time.Millisecond)
	channel, slow := a.Tag(g)+"news", a.writer
	s := a.listen(g, subscribe, channel)
	slow.Ask("SET", a.Tag(1)+"k", "0")
	a.run(publishing(publish, channel, 1))
	a.Run(1500 * time.Microsecond)
	slow.Pause()
	a.Run(100 * time.Millisecond)
	if a.writer = a.Leader(1); a.writer.Ask("GET", a.Tag(1)+"k").Reply != "$1\r\n1\r\n" {
		t.Fatal("the first script did not run")
	}
	a.run(publishing(publish, channel, 2))
	a.Run(100 * time.Millisecond)
	slow.Resume()
	a.Run(time.Second)
	a.expectHeard([]int{1, 2}, s)
}

func TestAScriptsMessageFollowsItsConnectionsWriteInAnotherGroup(t *testing.T) {
	atBothLevels(t, publishBehindASlowWrite)
}

func publishBehindASlowWrite(t *testing.T, at level.Level) {
	a := newAnnouncing(t, at, time.Millisecond)
	channel := a.Tag(1) + "news"
	s := a.listen(1, "SSUBSCRIBE", channel)
	a.cutFrom(0, Link{Delay: 200 * time.Millisecond})
	a.writer.submit(everyGroup, operation{blocks: true, commands: [][]string{
		{"SET", a.Tag(0) + "k", "new"}, {"EVAL", publishing("SPUBLISH", channel, 1), "1", a.Tag(1) + "k"},
	}})
	a.RunUntil(AnswerWithin, func() bool { return len(s.got) > 0 })
	if reply := a.Leader(0).Ask("GET", a.Tag(0)+"k").Reply; reply != "$3\r\nnew\r\n" {
		t.Errorf("the subscriber got the message, and then read %q", reply)
	}
}
