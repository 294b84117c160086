package core_test

import (
	"errors"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/sim"
)

// withWrongLeader returns a leader that has misapplied its last entry, which was not the first of its second.
func withWrongLeader(t *testing.T) (*sim.Cluster, *sim.Node) {
	c := steadyCluster(sim.Options{})
	leader := c.Leader(0)
	awaitQuietSecond(t, c, leader)
	mustReply(t, c, leader, "+OK\r\n", "SET", "fare", "right")
	leader.DivergeBy(0, "SET", "fare", "wrong")
	return c, leader
}

func TestAWrongReplicaOfAnIdleGroupStopsAnswering(t *testing.T) {
	c, leader := withWrongLeader(t)
	c.Run(1500 * time.Millisecond)
	mustReply(t, c, leader, "$5\r\nright\r\n", "GET", "fare")
}

// The wrong answers must end within two seconds.
func TestAWrongReplicaGivesNoAnswerBeforeItIsCompared(t *testing.T) {
	c, leader := withWrongLeader(t)
	c.Run(10 * time.Millisecond)
	knownbug.Expect(t, "X16", symptomOf(t, c, leader, "$5\r\nright\r\n", "wrong", "GET", "fare"))
	c.Run(2 * time.Second)
	mustReply(t, c, leader, "$5\r\nright\r\n", "GET", "fare")
}

// The log's clock is an hour ahead. An ID that is dated beyond even that must be refused, and none may run twice.
func TestAnIDThatIsDatedAheadIsRefusedWhileTheLogIsAhead(t *testing.T) {
	c := steadyCluster(sim.Options{})
	rebootAhead(t, c)
	if reply := c.Leader(0).Ask("ONCE", requestID(c.Wall().Add(2*time.Hour), "beyond"), "INCR", "n").Reply; gist(reply) != "ERR" {
		t.Fatalf("an ID that is ahead of the log's clock got %q", reply)
	}
	id := requestID(c.Wall().Add(30*time.Minute), "ahead")
	var symptom error
	for range 2 {
		switch reply := c.Leader(0).Ask("ONCE", id, "INCR", "n").Reply; gist(reply) {
		case "ERR":
		case "1":
			symptom = errors.New("a write ran under an ID that was dated half an hour ahead")
		default:
			t.Fatalf("the write got %q", reply)
		}
	}
	knownbug.Expect(t, "X17", symptom)
}

// Redis 7.0 takes the greatest ID for ">".
func TestAGroupsReadFromTheGreatestIDAnswersAsRedisDoes(t *testing.T) {
	c := steadyCluster(sim.Options{})
	leader := c.Leader(0)
	mustReply(t, c, leader, "$3\r\n1-0\r\n", "XADD", "jobs", "1-0", "f", "v")
	mustReply(t, c, leader, "+OK\r\n", "XGROUP", "CREATE", "jobs", "workers", "0")
	const stream, entry = "%1\r\n$4\r\njobs\r\n", "*1\r\n*2\r\n$3\r\n1-0\r\n*2\r\n$1\r\nf\r\n$1\r\nv\r\n"
	mustReply(t, c, leader, stream+entry,
		"XREADGROUP", "GROUP", "workers", "ann", "STREAMS", "jobs", "18446744073709551615-18446744073709551615")
}

func TestAScriptsArithmeticKeepsTheSignOfZero(t *testing.T) {
	c := steadyCluster(sim.Options{})
	mustReply(t, c, c.Leader(0), "$2\r\n-0\r\n", "EVAL", "return tostring(tonumber(ARGV[1]) * 0)", "1", "key", "-5")
}
