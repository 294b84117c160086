package core_test

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/sim"
)

// The reply to the first attempt is lost. However soon the origin makes a second, one
// of these margins runs out between the two, so that only the second is sent back as misdated.
func TestAWriteThatGoesOutOfDateBetweenAttemptsIsAppliedOnce(t *testing.T) {
	t.Parallel()
	for margin := 4 * time.Millisecond; margin < time.Second; margin *= 2 {
		for mute := range 5 {
			c := writtenCluster(sim.Options{Spares: 1, NoRelay: true}, level.Newest)
			spare := c.Nodes()[5]
			mustReply(t, c, spare, ":1\r\n", "INCR", "n")
			spare.SetWallError(margin - 45*time.Second)
			c.SetLink(c.Nodes()[mute].ID, spare.ID, sim.Cut)
			spare.Ask("INCR", "n")
			if got := c.Leader(0).Ask("GET", "n").Reply; got != "$1\r\n2\r\n" || c.Err() != nil {
				t.Errorf("with a margin of %v and n%d unheard, two increments make %q; %v", margin, mute+1, got, c.Err())
			}
		}
	}
}
