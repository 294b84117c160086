package promises

import (
	"sync"
	"testing"
	"time"
)

func TestAPopThatFindsNothingOutlastsAFailover(t *testing.T) {
	if !full {
		t.Skip("needs HOLDFAST_FULL=1")
	}
	c := newCluster(t, layout{nodes: 5, groups: 1})
	c.found("init")
	hold(1.5) // a node does not vote in its first second
	members := c.members()
	c.pause(members[0])
	var plain, underOnce string
	var clients sync.WaitGroup
	clients.Go(func() { plain = c.ask(members[1], command{"BLPOP", "plain", "0.2"}) })
	clients.Go(func() { underOnce = c.ask(members[1], once(time.Now(), "BLPOP", "once", "0.2")) })
	clients.Wait()
	if plain != null || underOnce != null {
		t.Errorf("the plain pop got %q and the one under ONCE %q, want nulls", plain, underOnce)
	}
}
