package load

import (
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// cutOffThread plays clients whose own 20 nodes have all refused them, with 40 others to go to.
func cutOffThread() *thread {
	t := &thread{Generator: &Generator{groups: []cluster.GroupID{0}}, local: 20, conns: map[int]*conn{}}
	t.routes.Store(&[]int{0})
	for i := range 60 {
		if t.pools = append(t.pools, &pool{local: i < t.local}); i < t.local {
			t.pools[i].shunnedUntil = time.Hour
		}
	}
	return t
}

func TestClientsThatLeaveTheirZoneSpreadOverTheOthers(t *testing.T) {
	thread, chosen := cutOffThread(), map[*pool]int{}
	for range 4000 {
		chosen[thread.choose(&request{}, 0)]++
	}
	for p, count := range chosen {
		if p.local || count > 400 {
			t.Errorf("a node (local: %v) got %d of 4,000 requests", p.local, count)
		}
	}
}

func TestOnlyAWorkingLocalNodeKeepsIdleConnections(t *testing.T) {
	const fairShare = 10
	thread := cutOffThread()
	shunned, working, remote, needy := thread.pools[0], thread.pools[1], thread.pools[30], thread.pools[31]
	working.shunnedUntil, needy.open = 0, 1
	shunned.share, working.share = fairShare, fairShare
	for _, p := range []*pool{shunned, working, remote} {
		for p.open = 0; p.open < fairShare; p.open++ {
			p.idle = append(p.idle, &conn{fd: -1, pool: p})
		}
	}
	for thread.makeRoom(needy) {
	}
	if len(shunned.idle) != 0 || len(remote.idle) != 0 || len(working.idle) != fairShare/2 {
		t.Errorf("a shunned node kept %d idle connections, a remote one %d and a working one %d", len(shunned.idle), len(remote.idle), len(working.idle))
	}
}
