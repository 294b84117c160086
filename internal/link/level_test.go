package link

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/level"
)

func TestALinkRunsAtTheHighestLevelOfBothEnds(t *testing.T) {
	n := newNetwork(1, 2, true)
	n.nodes[1].mesh.config.Levels = level.Range{Oldest: 3, Newest: 4}
	for _, restart := range []struct {
		levels level.Range
		want   level.Level
	}{{level.Range{Oldest: 1, Newest: 2}, 0}, {level.Range{Oldest: 1, Newest: 3}, 3}, {level.Range{Oldest: 4, Newest: 5}, 4}, {level.Range{Oldest: 1, Newest: 3}, 3}} {
		n.boot(2, n.nodes[1].mesh.config.Key).mesh.config.Levels = restart.levels
		n.run(time.Second)
		if one, other := n.nodes[1].mesh.Level(2), n.nodes[2].mesh.Level(1); one != restart.want || other != restart.want {
			t.Errorf("with a peer of %+v the ends took levels %d and %d, want %d", restart.levels, one, other, restart.want)
		}
		if met := len(n.nodes[2].met) > 0; met != (restart.want != 0) {
			t.Errorf("with a peer of %+v, met is %v", restart.levels, met)
		}
	}
}

func TestNoLinkRunsBelowARequiredLevel(t *testing.T) {
	n := newNetwork(1, 3, true)
	n.nodes[2].mesh.config.Levels = level.Range{Oldest: level.OldestLink - 1, Newest: level.OldestLink}
	n.run(time.Second)
	raised := n.nodes[1].mesh
	if raised.peers[2].keys.current() == nil {
		t.Fatal("before the raise there is no link to the older program")
	}
	kept := raised.peers[3].keys.current()
	raised.RequireLevel(level.Newest)
	for range 300 {
		if raised.peers[2].keys.current() != nil || raised.peers[3].keys.current() != kept {
			t.Fatal("the older program has a link, or the newer one has lost its own")
		}
		n.run(10 * time.Millisecond)
	}
	if here, there := raised.peers[2].refusal.Cause, n.nodes[2].mesh.peers[1].refusal.Cause; here != NoCommonLevel || there != NoCommonLevel {
		t.Errorf("the ends give the causes %q and %q", here, there)
	}
}
