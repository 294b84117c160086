package core_test

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/sim"
)

func TestNoIDExpiresEarlyWhileTheLogIsALittleAhead(t *testing.T) {
	const retention = 10 * time.Second
	c := steadyCluster(sim.Options{IDRetention: retention})
	outage(c, c.Nodes(), func(n *sim.Node) { n.PowerOff(); n.SetWallError(900 * time.Millisecond) }, retention)
	setWalls(c.Nodes(), 0)
	c.Run(time.Second)
	mustReply(t, c, c.Leader(0), ":1\r\n", "ONCE", requestID(c.Wall().Add(100*time.Millisecond-retention), "old"), "INCR", "n")
}
