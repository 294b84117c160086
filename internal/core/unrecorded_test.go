package core_test

import (
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/sim"
)

// A pop that finds nothing leaves its ID unused, and its client sends it again once an element has been pushed. A node
// that has yet to apply the first copy takes the second for the same write.
func TestARetryDoesNotShareThePopThatFoundNothing(t *testing.T) {
	for lagging, name := range []string{"the leader", "the origin"} {
		t.Run(name, func(t *testing.T) {
			c := writtenCluster(sim.Options{NoRelay: true}, level.Newest)
			leader, origin, pusher := c.Node(1), c.Node(2), c.Node(3)
			stalled := sim.HealthyDisk
			stalled.DataStalled = true
			if c.Nodes()[lagging].SetDisk(stalled); lagging == 1 {
				c.SetLink(leader.ID, origin.ID, sim.Link{Delay: 100 * time.Millisecond})
			}
			pop := []string{"ONCE", requestID(c.Wall(), "pop"), "BLPOP", "jobs", "0.001"}
			origin.Submit(pop...)
			c.Run(20 * time.Millisecond)
			mustReply(t, c, pusher, ":1\r\n", "RPUSH", "jobs", "job")

			retry := origin.Submit(pop...)
			c.Run(20 * time.Millisecond)
			c.Nodes()[lagging].SetDisk(sim.HealthyDisk)
			c.Run(time.Second)
			if want := "*2\r\n$4\r\njobs\r\n$3\r\njob\r\n"; retry.Reply != want || c.Err() != nil {
				t.Errorf("the retry got %q, and the list has %q; %v", retry.Reply, pusher.Ask("LLEN", "jobs").Reply, c.Err())
			}
		})
	}
}

// A leader that falls silent never says what became of the copy that it was sent.
func TestATryThatFindsNothingOutlastsAFailover(t *testing.T) {
	for want, command := range map[string][]string{"_\r\n": {"BLPOP", "jobs", "0.001"}, "-NOSCRIPT": {"EVALSHA", strings.Repeat("0", 40), "1", "jobs"}} {
		c := writtenCluster(sim.Options{}, level.Newest)
		c.Node(1).Pause()
		call := c.Node(2).Ask(append([]string{"ONCE", requestID(c.Wall(), "try")}, command...)...)
		if !strings.HasPrefix(call.Reply, want) || c.Err() != nil {
			t.Errorf("%s got %q; %v", command[0], call.Reply, c.Err())
		}
	}
}

// The first copy is held up on its way to the leader, and the null comes from a second that went by another member.
func TestALateCopyOfAPopThatFoundNothingTakesNothing(t *testing.T) {
	const delay = 2 * time.Second
	c := writtenCluster(sim.Options{NoRelay: true}, level.Newest)
	leader, origin, pusher := c.Node(1), c.Node(2), c.Node(3)
	pop, sent := []string{"ONCE", requestID(c.Wall(), "pop"), "BLPOP", "jobs", "0.001"}, c.Wall()
	c.SetLink(origin.ID, leader.ID, sim.Link{Delay: delay})
	mustReply(t, c, origin, "_\r\n", pop...)
	mustReply(t, c, pusher, ":1\r\n", "RPUSH", "jobs", "job")
	if took := c.Wall().Sub(sent); took >= delay {
		t.Fatalf("the push came after %v, which is too late for the first copy", took)
	}
	c.Run(delay)
	mustReply(t, c, pusher, ":1\r\n", "LLEN", "jobs")
	mustReply(t, c, pusher, "*2\r\n$4\r\njobs\r\n$3\r\njob\r\n", pop...)
}

// Below the fifth level the log keeps no record of such a try, so a null would be no more than a guess.
func TestAPopOfTheFourthLevelGivesNoNullWhileACopyIsLate(t *testing.T) {
	c := writtenCluster(sim.Options{NoRelay: true}, level.Fourth)
	leader, origin := c.Node(1), c.Node(2)
	c.SetLink(origin.ID, leader.ID, sim.Link{Delay: 4 * time.Second})
	if call := origin.Ask("ONCE", requestID(c.Wall(), "pop"), "BLPOP", "jobs", "0.001"); !call.InDoubt() {
		t.Errorf("the pop got %q, though its first copy may yet take an element", call.Reply)
	}
}
