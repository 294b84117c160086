package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/knownbug"
)

// coldWrites each delete the key cold, and say so.
func coldWrites() map[string][]string {
	deletion := []string{"DEL", "cold"}
	for i := range 99 {
		deletion = append(deletion, fmt.Sprint("{cold}", i))
	}
	return map[string][]string{"many keys": deletion, "a script": {"EVAL", "return redis.call('DEL', KEYS[1])", "1", "cold"}}
}

func TestAWriteThatMayReadMuchWaitsAloneForItsData(t *testing.T) {
	for name, words := range coldWrites() {
		t.Run(name, func(t *testing.T) {
			c, leader, follower := startCold(200 * time.Millisecond)
			leader.Ask("APPEND", "cold", "er")
			write := follower.Submit(words...)
			c.Run(20 * time.Millisecond)
			before, hot := follower.Ask("GET", "cold"), follower.Ask("SET", "hot", "w")
			if before.Reply != "$5\r\nolder\r\n" || !hot.Served() || write.Ended {
				t.Fatalf("a read of its key got %q, another write %q, and the write itself %q", before.Reply, hot.Reply, write.Reply)
			}
			c.Run(200 * time.Millisecond)
			if write.Reply != ":1\r\n" || follower.Ask("EXISTS", "cold").Reply != ":0\r\n" || c.Err() != nil {
				t.Errorf("the write got %q; %v", write.Reply, c.Err())
			}
		})
	}
}

func TestAWriteWhoseFetchIsStuckGoesAhead(t *testing.T) {
	c, leader, _ := startCold(time.Hour)
	for _, n := range c.Nodes() { // so no other leader would do better
		n.Evict()
		setFetch(n, time.Hour)
	}
	write := leader.Ask(coldWrites()["many keys"]...)
	if took := write.EndedAt - write.BeganAt; write.Reply != ":1\r\n" || took > core.StartWithin*3/5 {
		t.Errorf("the write got %q after %v", write.Reply, took)
	}
}

func TestAWriteThatWaitsForItsDataGoesToTheNextLeader(t *testing.T) {
	c, leader, heir := startCold(time.Hour)
	setFetch(heir, time.Millisecond)
	write := leader.Submit(coldWrites()["many keys"]...)
	c.Run(20 * time.Millisecond)
	leader.Do(func(h *core.Core) { _ = h.Replicas.MoveLeader(0, heir.ID) })
	if c.Run(300 * time.Millisecond); write.Reply != ":1\r\n" || c.Err() != nil {
		t.Errorf("the write got %q; %v", write.Reply, c.Err())
	}
}

// Its first fetch, if it has one, has no permit and stops early.
func TestOneCostlyWriteAtATimeWaitsForItsData(t *testing.T) {
	c, leader, _ := startCold(200 * time.Millisecond)
	first := leader.Submit("APPEND", "large", "1")
	c.Run(20 * time.Millisecond)
	if second := leader.Ask("APPEND", "large", "2"); !second.Served() || first.Ended {
		t.Fatalf("the first write got %q, and the second %q", first.Reply, second.Reply)
	}
	if c.Run(250 * time.Millisecond); first.Reply != fmt.Sprintf(":%d\r\n", largeBytes+2) || c.Err() != nil {
		t.Errorf("the first write got %q; %v", first.Reply, c.Err())
	}
}

// The second that the write has waited must count, or a stalled disk would keep the lead for two.
func TestAStuckFetchOfAWriteMovesItsGroup(t *testing.T) {
	c, leader, follower := startCold(time.Hour)
	write := follower.Submit(coldWrites()["a script"]...)
	if c.Run(1300 * time.Millisecond); write.Reply != ":1\r\n" || c.Leader(0) == leader || c.Err() != nil {
		t.Errorf("the write got %q, and whether the leader is the same is %v; %v", write.Reply, c.Leader(0) == leader, c.Err())
	}
}

func TestColdReadsDelayNoScript(t *testing.T) {
	c, leader, _ := startCold(200 * time.Millisecond)
	for i := range 2 * core.MaxFetches {
		leader.Submit("GET", fmt.Sprint(i))
	}
	c.Run(20 * time.Millisecond)
	script := leader.Ask("EVAL", "return redis.call('DEL', KEYS[1])", "1", "hot")
	if took := script.EndedAt - script.BeganAt; script.Reply != ":1\r\n" || took > 20*time.Millisecond {
		t.Errorf("the script got %q after %v", script.Reply, took)
	}
}

// The simulator's state machines never wait for the disk, so this shows the write going ahead, and not the stall that follows.
func TestAWriteIsNotLoggedWhileItsDataIsStillCold(t *testing.T) {
	const fetch = core.StartWithin * 9 / 10
	c, leader, _ := startCold(fetch)
	write := leader.Ask(coldWrites()["many keys"]...)
	var symptom error
	if took := write.EndedAt - write.BeganAt; took < fetch/3 || c.Err() != nil {
		t.Errorf("the write got %q after only %v; %v", write.Reply, took, c.Err())
	} else if write.Served() && took < fetch {
		symptom = fmt.Errorf("the write ran after %v, and its data came after %v", took, fetch)
	}
	knownbug.Expect(t, "N211", symptom)
}
