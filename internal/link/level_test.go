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
