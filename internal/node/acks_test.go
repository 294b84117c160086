package node

import (
	"bytes"
	"fmt"
	"testing"
	"time"
)

// writeByHand sends a write whose batch no thread of the node's will take. Sync writes that, as such a thread would.
func writeByHand(t *testing.T, n *Node) (reply <-chan string, sync func()) {
	q := &n.log
	await(t, "the log is free", func() (free bool) {
		q.mu.Lock()
		defer q.mu.Unlock()
		free, q.writing = !q.writing, true
		return free
	})
	reply = send(n, "INCR first")
	var batch logBatch
	await(t, "the write waits for the log", func() bool {
		q.mu.Lock()
		defer q.mu.Unlock()
		for _, w := range q.waiting.writes {
			for _, e := range w.Entries {
				if bytes.Contains(e.Data, []byte("first")) {
					batch, q.waiting = q.waiting, logBatch{}
					return true
				}
			}
		}
		return false
	})
	return reply, func() {
		if len(reply) > 0 {
			t.Error("a write was answered before it was synced")
		}
		if next := n.writeLog(batch); next.ticket != 0 {
			n.goroutines.Go(func() {
				for ; next.ticket != 0; next = n.writeLog(next) {
				}
			})
		}
	}
}

func TestASyncThatEndsDuringATurnIsReportedInThatTurn(t *testing.T) {
	n, _, _ := startOnFaultyDisk(t)
	reply, sync := writeByHand(t, n)
	leftOver := make(chan bool, 1)
	n.post(func() {
		sync()
		ticket := n.inbox.savedTicket()
		n.post(func() { leftOver <- n.loop.in.saved.ticket == ticket })
	})
	if <-leftOver {
		t.Error("it waited for the next turn")
	}
	expectReply(t, reply, ":2\r\n")
}

func (in *inbox) savedTicket() uint64 {
	in.mu.Lock()
	defer in.mu.Unlock()
	return in.next.saved.ticket
}

func TestASyncThatEndsInAStarvedGapIsReportedAtOnce(t *testing.T) {
	n, _, _ := startOnFaultyDisk(t)
	reply, sync := writeByHand(t, n)
	p := &n.loop.pace
	_ = n.ask(func() error {
		p.gap, p.starvedGap, p.booked, p.since = time.Hour, time.Hour, p.began+turnBurst*time.Hour, p.began+time.Hour
		return nil
	})
	n.loop.mu.Lock() // so that turn is over
	gap := p.earliest - p.ended
	n.loop.mu.Unlock()
	sync()
	await(t, fmt.Sprint("the core has heard of the sync, in a gap of ", gap), func() bool { return n.inbox.savedTicket() == 0 })
	n.loop.mu.Lock()
	p.gap, p.starvedGap = 0, 0
	n.loop.mu.Unlock()
	n.loop.bell.Ring()
	expectReply(t, reply, ":2\r\n")
}

func TestOnlyAStarvedLoopSendsInItsGap(t *testing.T) {
	const now, gap = time.Second, 4 * time.Millisecond
	for name, test := range map[string]struct {
		starvedGap, earliest time.Duration
		halted, sends        bool
	}{
		"starved":            {gap, now + gap, false, true},
		"with time to spare": {0, now + maxGap, false, false},
		"after the gap":      {gap, now, false, false},
		"after a freeze":     {gap, now + gap, true, false},
	} {
		l := loop{pace: pace{starvedGap: test.starvedGap, earliest: test.earliest}, freeze: freezeState{halted: test.halted}}
		if l.maySendAgain(now) != test.sends {
			t.Errorf("%s: want %v", name, test.sends)
		}
	}
}
