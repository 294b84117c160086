package core_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/sim"
)

// Every clock is right throughout. The lock must still end, once its time has been counted.
func TestALockEndsDuringAnOutageOfItsWholeGroup(t *testing.T) {
	const life = 20 * time.Second
	c := steadyCluster(sim.Options{})
	mustReply(t, c, c.Leader(0), "+OK\r\n", "SET", "lock", "v", "EX", "20")
	outage(c, c.Nodes(), (*sim.Node).PowerOff, 3*life)
	c.ExpectRecovery(sim.SettleWithin)
	knownbug.Expect(t, "K1424", symptomOf(t, c, c.Leader(0), ":0\r\n", ":1\r\n", "EXISTS", "lock"))
	c.Run(life + time.Second)
	mustReply(t, c, c.Leader(0), ":0\r\n", "EXISTS", "lock")
}

// This shows the cause of a stall, which itself takes Pebble. Every store but the leader's asks for a quarter of the flood's rate.
func TestAFloodKeepsToTheRateOfTheFollowersStores(t *testing.T) {
	const rate, size, seconds = 256 << 10, 1000, 2
	c := steadyCluster(sim.Options{})
	leader, calls := c.Leader(0), []*sim.Call(nil)
	for key := range seconds * 1000 {
		for _, n := range c.Nodes() {
			if n != leader {
				n.Do(func(node *core.Core) { node.SetBulkRate(rate) })
			}
		}
		calls = append(calls, leader.Submit("SET", fmt.Sprint(key), strings.Repeat("x", size)))
		c.Run(time.Millisecond)
	}
	if c.Err() != nil {
		t.Fatal(c.Err())
	}
	var symptom error
	if written := endingsOf(calls).served * size / seconds; written > 3*rate {
		symptom = fmt.Errorf("%d bytes were written a second, though the followers asked for %d", written, rate)
	}
	knownbug.Expect(t, "S1422", symptom)
}
