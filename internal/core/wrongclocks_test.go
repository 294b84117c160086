package core_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/sim"
)

// These tests are of bugs that need wrong clocks. Each has a file in journal/bugs.

// mustReply fails the test unless a command gets the given reply.
func mustReply(t *testing.T, c *sim.Cluster, n *sim.Node, want string, command ...string) {
	t.Helper()
	if call := n.Ask(command...); call.Reply != want || c.Err() != nil {
		t.Fatalf("%s answered %q with %q, want %q; %v", n.Name, command, call.Reply, want, c.Err())
	}
}

// symptomOf sends a command that should get the right reply. It returns an error for a reply that holds
// the words by which a bug is known, and fails the test for any other.
func symptomOf(t *testing.T, c *sim.Cluster, n *sim.Node, right, known string, command ...string) error {
	t.Helper()
	call := n.Ask(command...)
	if c.Err() != nil || call.Reply != right && !strings.Contains(call.Reply, known) {
		t.Fatalf("%s answered %q with %q, want %q; %v", n.Name, command, call.Reply, right, c.Err())
	}
	if call.Reply == right {
		return nil
	}
	return fmt.Errorf("at %v %s answered %q with %q, want %q", c.Now().Round(time.Millisecond), n.Name, command, call.Reply, right)
}

// jumpAhead puts the clocks of three of five voters an hour ahead, for two seconds in which there is a write.
func jumpAhead(t *testing.T, c *sim.Cluster) {
	wrong := c.Nodes()[2:]
	for _, n := range wrong {
		n.SetWallError(time.Hour)
	}
	c.Run(2 * time.Second)
	mustReply(t, c, c.Leader(0), "+OK\r\n", "SET", "lasting", "v")
	for _, n := range wrong {
		n.SetWallError(0)
	}
}

func TestThreeClocksThatJumpAheadExpireNoKey(t *testing.T) {
	c := steadyCluster(sim.Options{})
	mustReply(t, c, c.Leader(0), "+OK\r\n", "SET", "offer", "v", "EX", "600")
	jumpAhead(t, c)
	c.Run(time.Second)
	mustReply(t, c, c.Leader(0), ":1\r\n", "EXISTS", "lasting")
	mustReply(t, c, c.Leader(0), ":1\r\n", "EXISTS", "offer")
}

func TestRequestIDsAreHonouredOnceTheClocksAreRightAgain(t *testing.T) {
	c := steadyCluster(sim.Options{})
	mustReply(t, c, c.Leader(0), ":1\r\n", "ONCE", requestID(c.Wall(), "before"), "INCR", "n")
	jumpAhead(t, c)
	c.Run(15 * time.Second)
	mustReply(t, c, c.Leader(0), ":2\r\n", "ONCE", requestID(c.Wall(), "after"), "INCR", "n")
}

// bareMajorityWithASlowClock leaves three voters, of which the last has a clock that is two minutes slow.
func bareMajorityWithASlowClock(t *testing.T) (*sim.Cluster, []*sim.Node) {
	c := writtenCluster(sim.Options{Grain: time.Millisecond}, level.Newest)
	nodes := c.Nodes()
	nodes[2].SetWallError(-2 * time.Minute)
	c.Run(time.Second)
	nodes[3].Crash()
	nodes[4].Crash()
	c.Run(time.Second)
	mustReply(t, c, nodes[1], ":1\r\n", "ONCE", requestID(c.Wall(), "before"), "INCR", "n")
	return c, nodes[:3]
}

// With two voters down, the earliest bound on the time rests on the slowest of the other three clocks.
// A client whose own clock is right must still be able to write.
func TestOneSlowClockDoesNotRefuseRightlyDatedIDs(t *testing.T) {
	c, up := bareMajorityWithASlowClock(t)
	for _, n := range up {
		n.Crash()
	}
	c.Run(90 * time.Second)
	for _, n := range up {
		n.Start()
	}
	c.Run(sim.SettleWithin)
	mustReply(t, c, up[0], ":2\r\n", "ONCE", requestID(c.Wall(), "after"), "INCR", "n")

	// A leader whose clock steps has no latest bound for a moment, and must not judge the ID without one.
	leader := c.Leader(0)
	leader.SetWallError(time.Second)
	mustReply(t, c, leader, ":3\r\n", "ONCE", requestID(c.Wall(), "stepped"), "INCR", "n")
}

// The leader knows only the time of the log's last entry, and its follower still knows the right one.
func TestARestartedLeaderTakesItsFollowersWrites(t *testing.T) {
	c, up := bareMajorityWithASlowClock(t)
	restarted, follower := up[0], up[1]
	restarted.Crash()
	c.Run(70 * time.Second)
	restarted.Start()
	c.Run(sim.SettleWithin)
	mustReply(t, c, follower, ":2\r\n", "INCR", "n")
}

func TestANodeWithoutAReplicaWritesWhateverItsClockSays(t *testing.T) {
	c := writtenCluster(sim.Options{Spares: 1}, level.Newest)
	spare := c.Nodes()[5]
	mustReply(t, c, spare, ":1\r\n", "INCR", "n")
	for i, wrongBy := range []time.Duration{2 * time.Minute, -5 * time.Hour, 0} {
		spare.SetWallError(wrongBy)
		c.Run(time.Second)
		mustReply(t, c, spare, fmt.Sprintf(":%d\r\n", i+2), "INCR", "n")
	}
}

// The first attempt is only just in date, and its reply is lost. The second is sent back as misdated.
func TestAWriteThatIsUnderWayIsNotDatedAnew(t *testing.T) {
	for mute := range 5 {
		c := writtenCluster(sim.Options{Spares: 1, NoRelay: true}, level.Newest)
		spare := c.Nodes()[5]
		mustReply(t, c, spare, ":1\r\n", "INCR", "n")
		spare.SetWallError(-44900 * time.Millisecond)
		c.SetLink(c.Nodes()[mute].ID, spare.ID, sim.Cut)
		spare.Ask("INCR", "n")
		mustReply(t, c, c.Leader(0), "$1\r\n2\r\n", "GET", "n")
	}
}
