package sim

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/knownbug"
)

// The first script's node is slow to hear that it has run, and the second's is not.
func TestScriptsMessagesArriveInTheOrderOfTheirCommits(t *testing.T) {
	a := newAnnouncing(t, time.Millisecond)
	channel, slow := a.Tag(1)+"news", a.writer
	s := a.listen(1, "SSUBSCRIBE", channel)
	slow.Ask("SET", a.Tag(1)+"k", "0")
	a.run(publishing("SPUBLISH", channel, 1))
	a.Run(1500 * time.Microsecond)
	slow.Pause()
	a.Run(100 * time.Millisecond)
	if a.writer = a.Leader(1); a.writer.Ask("GET", a.Tag(1)+"k").Reply != "$1\r\n1\r\n" {
		t.Fatal("the first script did not run")
	}
	a.run(publishing("SPUBLISH", channel, 2))
	a.Run(100 * time.Millisecond)
	slow.Resume()
	a.Run(time.Second)
	var symptom error
	if slices.Equal(s.got, []int{2, 1}) {
		symptom = errors.New("the later script's message came first")
	} else {
		a.expectHeard([]int{1, 2}, s)
	}
	knownbug.Expect(t, "A504", symptom)
}

func TestAScriptsMessageFollowsItsConnectionsWriteInAnotherGroup(t *testing.T) {
	a := newAnnouncing(t, time.Millisecond)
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
