package sim

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/knownbug"
)

// grayGraphOnNarrowLines has a majority whose links are sound, but share their lines with links that are
// bad in every way. The lines have four times the room that the load needs, so only what the nodes spend
// on the bad links could break the majority. Its requests are judged if the group had its leader on the
// given side of that majority when promise 5 began to bind.
func grayGraphOnNarrowLines(leaderInside bool, graph int) func(int, io.Writer) (failed float64, err error) {
	return func(number int, trace io.Writer) (failed float64, err error) {
		c := New(Options{Seed: uint64(number), Zones: 3, NoRelay: number%2 == 1, Grain: 500 * time.Microsecond, Trace: trace})
		if c.ExpectRecovery(SettleWithin); c.Err() != nil {
			return 0, c.Err()
		}
		load, clients := c.StartLoad(1000), c.StartClients(200*time.Millisecond)
		busiest, _, _ := c.runCountingBytes(time.Second)
		*c.random = *rand.New(rand.NewPCG(uint64(graph), 2)) // so a case keeps its graph through changes of timing
		faults := &faults{Cluster: c, spared: chooseMajority(c, 0)}
		line := Line{Mbits: 4 * mbits(busiest, time.Second), Buffer: faults.anyBuffer()}
		c.SetLines(func(_, _ string) Line { return line })
		faults.scramble()
		c.Run(SettleWithin)

		leader, before := c.Leader(0), len(load.requests)
		if leader == nil {
			return 0, errors.Join(c.Err(), errors.New("a connected majority has no leader"))
		}
		c.Run(3 * time.Second)
		load.Stop()
		for _, r := range load.requests[before:] {
			if !r.served && faults.isSpared(load.entry(r)) && faults.isSpared(leader) == leaderInside {
				failed++
			}
		}
		return failed, healAndAudit(c, clients)
	}
}

func majorityRefused(failed float64) error {
	if failed == 0 {
		return nil
	}
	return knownbug.UpTo(600, failed, fmt.Errorf("%.0f requests to a connected majority failed in 3 s", failed))
}

// L2. The leader's links have outages, and its copies overflow a shallow buffer.
func TestALeaderOnGrayLinksShedsNoRequestOfTheMajority(t *testing.T) {
	expectNoSymptom(t, majorityRefused(slices.Max(measureCases(t, 10, func(draw int, trace io.Writer) (float64, error) {
		return grayGraphOnNarrowLines(false, 42)(1000*draw+42, trace)
	}))))
}

// L2. The only bad link is one of the leader's, which loses as much as a flooded line. No line is narrow.
func TestAVeryLossyLinkIsNotTakenForAFullLine(t *testing.T) {
	sweep(t, 24, 3, func(seed int, trace io.Writer) error {
		c := New(Options{Seed: uint64(seed), Zones: 3, NoRelay: true, Grain: time.Millisecond, Trace: trace})
		if c.ExpectRecovery(SettleWithin); c.Err() != nil {
			return c.Err()
		}
		load, leader := c.StartLoad(1000), c.Leader(0)
		c.SetLinks(func(from, to cluster.NodeID) Link {
			return linkIf(from == leader.ID && to == leader.ID%5+1, Link{Loss: 0.8})
		})
		c.Run(SettleWithin)
		began := c.now
		c.Run(5 * time.Second)
		load.Stop()
		if felt := load.Between(began, c.now); felt.Served < felt.Requests {
			c.Missf("%d of %d requests failed, on lines that carry any load", felt.Requests-felt.Served, felt.Requests)
		}
		return c.Err()
	})
}

// The link to one follower is slow, and passes only small packets, which is not enough to count as gray.
func TestAFollowerBehindASlowLinkIsRefusedNoRequest(t *testing.T) {
	knownbug.Expect(t, "L2", searchGraph(t, false, 1187))
}

// About one draw in three shows it.
func TestGrayLinksLeaveRoomForTheMajoritysOwn(t *testing.T) {
	knownbug.Expect(t, "L6", searchGraph(t, true, 155))
}

func searchGraph(t *testing.T, leaderInside bool, graph int) error {
	return searchSymptom(t, func(draw int, trace io.Writer) (symptom, err error) {
		failed, err := grayGraphOnNarrowLines(leaderInside, graph)(1000*draw+graph, trace)
		return majorityRefused(failed), err
	})
}
