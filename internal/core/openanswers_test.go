package core_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/sim"
)

// Hashes are compared only at an entry, so the wrong answers must end with the next write.
func TestAWrongReplicaOfAnIdleGroupStopsAnswering(t *testing.T) {
	c := steadyCluster(sim.Options{})
	leader := c.Leader(0)
	mustReply(t, c, leader, "+OK\r\n", "SET", "fare", "right")
	leader.DivergeBy(0, "SET", "fare", "wrong")
	c.Run(5 * time.Second)
	knownbug.Expect(t, "X16", symptomOf(t, c, leader, "$5\r\nright\r\n", "wrong", "GET", "fare"))
	mustReply(t, c, leader, "+OK\r\n", "SET", "other", "v")
	c.Run(3 * time.Second)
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

// A node asks for leaders only in a cluster that has a catalog.
func TestANodeThatHearsOnlyACutOffVoterIsNotReady(t *testing.T) {
	if symptom := readyBesideACutOffVoter(t, true); symptom != nil {
		t.Error(symptom)
	}
	knownbug.Expect(t, "X24", readyBesideACutOffVoter(t, false))
}

func readyBesideACutOffVoter(t *testing.T, catalog bool) (symptom error) {
	c := steadyCluster(sim.Options{Spares: 1, Catalog: catalog})
	voter, spare := c.Node(5), c.Node(6)
	cutOff(c, voter.ID, spare.ID)
	c.SetLink(voter.ID, spare.ID, sim.Healthy)
	c.SetLink(spare.ID, voter.ID, sim.Healthy)
	c.Run(20 * time.Second)
	if read := spare.Ask("GET", "key"); !read.Refused() || c.Err() != nil {
		t.Fatalf("a read got %q; error: %v", read.Reply, c.Err())
	}
	spare.Do(func(h *core.Core) {
		if _, down := h.Directory.Snapshot(); !down[spare.ID] && h.Unready() == "" {
			symptom = errors.New("after 20 s without a majority in reach, the node is still ready")
		}
	})
	return symptom
}

// Redis 7.0 takes the greatest ID for ">".
func TestAGroupsReadFromTheGreatestIDAnswersAsRedisDoes(t *testing.T) {
	c := steadyCluster(sim.Options{})
	leader := c.Leader(0)
	mustReply(t, c, leader, "$3\r\n1-0\r\n", "XADD", "jobs", "1-0", "f", "v")
	mustReply(t, c, leader, "+OK\r\n", "XGROUP", "CREATE", "jobs", "workers", "0")
	const stream, entry = "%1\r\n$4\r\njobs\r\n", "*1\r\n*2\r\n$3\r\n1-0\r\n*2\r\n$1\r\nf\r\n$1\r\nv\r\n"
	knownbug.Expect(t, "X25", symptomOf(t, c, leader, stream+entry, stream+"*0\r\n",
		"XREADGROUP", "GROUP", "workers", "ann", "STREAMS", "jobs", "18446744073709551615-18446744073709551615"))
}

func TestAScriptsArithmeticKeepsTheSignOfZero(t *testing.T) {
	c := steadyCluster(sim.Options{})
	mustReply(t, c, c.Leader(0), "$2\r\n-0\r\n", "EVAL", "return tostring(tonumber(ARGV[1]) * 0)", "1", "key", "-5")
}

// A voter of the catalog is given a replica, and then comes back from a reboot with a disk from before that.
// It must find the replica once that group's other members return.
func TestANodeWhoseOldDiskLacksAReplicaIsNotReady(t *testing.T) {
	c := settledCluster(t, sim.Options{Nodes: 30})
	restored, others := c.Node(slices.Max(c.Members(cluster.CatalogID).Voters)), c.Nodes()[:5]
	old := restored.Image()
	replace(t, c, 5, restored.ID)
	restored.PowerOff()
	restored.RollBack(old)
	restartAllBut(c, others...)
	holdsReplica := func() bool { _, found := restored.Status(0); return found }
	var symptom error
	if isReadyWithin(c, restored, sim.SettleWithin) && !holdsReplica() {
		symptom = errors.New("the node is ready, and runs no replica of a group in which it votes")
	}
	for _, n := range others {
		n.Start()
	}
	if !c.RunUntil(sim.SettleWithin, holdsReplica) {
		t.Errorf("the node never found its group; error: %v", c.Err())
	}
	knownbug.Expect(t, "N209", symptom)
}
