package promises

import (
	"slices"
	"testing"
	"time"
)

// An ID that is about to expire goes through a follower that hears late. Once the leader has called
// it EXPIRED it goes there again, while the first attempt still awaits its reply. A round that a busy
// machine spoils is not counted, and another is played.
func TestAnExpiredIDStaysExpired(t *testing.T) {
	if !full {
		t.Skip("needs HOLDFAST_FULL=1")
	}
	const retention, rounds = 10 * time.Minute, 3
	c := newCluster(t, layout{nodes: 5, groups: 1})
	c.found("init")
	members := c.members()
	leader, slow := members[0], members[4]
	c.setLinks("hears late", around([]int{slow}, link{}, link{Delay: 280 * millisecond}))
	hold(2)
	judged := 0
	c.await("three IDs to expire on their way", func() bool {
		write, first := once(time.Now().Add(80*millisecond-retention), "INCR", "count"), make(chan string)
		go func() { first <- c.ask(slow, write) }()
		defer func() { <-first }()
		hold(0.14)
		if c.attempt(leader, []command{write})[0].word() != "EXPIRED" {
			return false
		}
		if a := c.attempt(slow, []command{write})[0]; a.word() == "EXPIRED" {
			judged++
		} else if !slices.Contains([]string{"TRYAGAIN", "CLUSTERDOWN", "UNKNOWN"}, a.word()) {
			t.Fatalf("BROKEN id-expiry: %s answered %q, after %s had answered EXPIRED", name(slow), a.Reply, name(leader))
		}
		return judged == rounds
	})
}
