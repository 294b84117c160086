package sim

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/knownbug"
)

// Lines have room for a fifth of the load, behind a buffer of 5 ms, and clients retry at once.
func TestALineThatIsFarTooNarrowCostsNoLeader(t *testing.T) {
	expectNoSymptom(t, firstSymptom(t, func(number int, trace io.Writer) (symptom, err error) {
		e := narrowCase(1+6*number, trace, mode{leases: true}) // 15 nodes, and buffers of 5 ms
		e.Room, e.RetryFor = 0.2, 5*time.Second
		r, err := e.Run()
		if r.LeaderChanges > 0 {
			symptom = fmt.Errorf("%d leaders changed, with %v", r.LeaderChanges, e)
		}
		return symptom, err
	}, 8, 6, 5))
}

// Lines have room for a tenth of the load, and lose 30% besides.
func TestTheNarrowestLinesCostNoLeader(t *testing.T) {
	knownbug.Expect(t, "N230", searchSymptom(t, func(number int, trace io.Writer) (symptom, err error) {
		e := narrowCase(1+6*number, trace, mode{leases: true}) // 15 nodes, and buffers of 5 ms
		e.Room, e.Loss, e.RetryFor, e.Lasts = 0.1, 0.3, 5*time.Second, 2*time.Second
		r, err := e.Run()
		if r.LeaderChanges > 0 {
			symptom = knownbug.UpTo(20, r.LeaderChanges, fmt.Errorf("%d leaders changed, with %v", r.LeaderChanges, e))
		}
		return symptom, err
	}))
}

// Lines have room for a fifth of the load, behind a buffer of 500 ms.
func TestALineThatIsFarTooNarrowLeavesNoWriteInDoubt(t *testing.T) {
	knownbug.Expect(t, "L8", searchSymptom(t, func(number int, trace io.Writer) (symptom, err error) {
		e := narrowCase(5+6*number, trace, mode{})
		e.Room, e.Lasts = 0.2, 3*time.Second
		return e.leavesInDoubt()
	}))
}

// Lines have room for four fifths of the load, behind a buffer of 50 ms.
func TestALineThatIsALittleTooNarrowLeavesNoWriteInDoubt(t *testing.T) {
	expectNoSymptom(t, firstSymptom(t, func(number int, trace io.Writer) (symptom, err error) {
		e := narrowCase(number, trace, mode{leases: true})
		e.Room, e.Lasts, e.Then = 0.8, 6*time.Second, 3*time.Second
		return e.leavesInDoubt()
	}, 3117))
}

func (e Narrow) leavesInDoubt() (symptom, err error) {
	r, err := e.Run()
	if err != nil {
		return nil, err
	}
	if felt := r.Between(r.Began, r.Ended); felt.Served+felt.Refused < felt.Requests {
		inDoubt := felt.Requests - felt.Served - felt.Refused
		symptom = knownbug.UpTo(felt.Requests/50, inDoubt, fmt.Errorf("%d requests were neither served nor refused, with %v", inDoubt, e))
	}
	return symptom, nil
}

// Lines have room for a tenth of the load, behind a buffer of 50 ms. Some requests are left in doubt (L8), but
// several times as many would be if senders took on new work at the rate at which their backlogs leave.
func TestBacklogsDoNotFloodALineThatIsFarTooNarrow(t *testing.T) {
	sweep(t, 3, 1, func(number int, trace io.Writer) error {
		e := narrowCase(3+6*number, trace, mode{})
		e.Room = 0.1
		r, err := e.Run()
		if err != nil {
			return err
		}
		felt := r.Between(r.Began, r.Ended)
		if failed := felt.Requests - felt.Served - felt.Refused; failed > felt.Requests/15 {
			return fmt.Errorf("%d of %d requests were neither served nor refused", failed, felt.Requests)
		}
		return nil
	})
}

// The leader's disk has room for four times the load, which is eight times as high for three seconds.
// Commits do not wait for that disk, so nothing is shed, and its queue is taken for a stall.
func TestABurstOnASlowDiskCostsNoLeader(t *testing.T) {
	knownbug.Expect(t, "K79", searchSymptom(t, func(number int, trace io.Writer) (symptom, err error) {
		const perSecond, valueBytes = 200, 1900
		c := newInZones(Options{Seed: uint64(number), Grain: time.Millisecond, Trace: trace})
		if c.Err() != nil {
			return nil, c.Err()
		}
		w, clients, disk := c.startWriters(perSecond, valueBytes), c.StartClients(200*time.Millisecond), HealthyDisk
		disk.BytesPerSecond = 4 * perSecond * (valueBytes + writeOverhead)
		c.Leader(0).SetDisk(disk)
		c.Run(time.Second)
		events := len(c.Events)
		w.perSecond *= 8
		c.Run(3 * time.Second)
		w.stopped = true
		c.Run(time.Second)
		for _, e := range c.Events[events:] {
			if symptom == nil && e.Kind == "resigned" && strings.Contains(e.Evidence, "has stalled") {
				symptom = fmt.Errorf("n%d resigned at %.3f s: %s", e.Node, e.At.Seconds(), e.Evidence)
			}
		}
		c.Run(giveUpAfter)
		return symptom, healAndAudit(c, clients)
	}))
}

func TestAGroupThatNeedsASlowReturningNodeCommits(t *testing.T) {
	expectNoSymptom(t, firstSymptom(t, slowReturn(1), 0))
}

// The backlog is all new data, so a snapshot would take as long.
func TestAGroupThatNeedsASlowReturningNodeWithMuchNewDataCommits(t *testing.T) {
	knownbug.Expect(t, "P7", searchSymptom(t, slowReturn(64)))
}

// While that node has several seconds to go, a write is certain to miss its deadline, so it must not be left in doubt.
func TestAWriteThatWouldWaitForASlowReturningNodeIsRefused(t *testing.T) {
	sweep(t, 24, 2, func(number int, trace io.Writer) error {
		symptom, err := slowReturn(64)(number, trace)
		if err == nil && symptom != nil && !strings.Contains(symptom.Error(), "-TRYAGAIN") {
			return symptom
		}
		return err
	})
}

// slowReturn has a node return with a backlog of writes to so many keys, which its disk needs
// twenty seconds for. Two others die.
func slowReturn(keys int) staging {
	return func(number int, trace io.Writer) (symptom, err error) {
		const values, valueBytes = 64, 64 << 10
		c := New(Options{Seed: uint64(number), Grain: time.Millisecond, Trace: trace})
		c.ExpectRecovery(SettleWithin)
		clients, away := c.StartClients(200*time.Millisecond), c.nodes[4]
		away.Crash()
		for i := range values {
			c.ExpectServed(0, []*Call{c.nodes[0].Submit("SET", fmt.Sprint("large", i%keys), strings.Repeat("x", valueBytes))})
		}
		slow := HealthyDisk
		slow.BytesPerSecond = values * valueBytes / 20
		away.SetDisk(slow)
		away.Start()
		c.nodes[2].Crash()
		c.nodes[3].Crash()
		c.Run(SettleWithin)
		return probeFor(c, []*Node{c.nodes[0], c.nodes[1], away}, time.Second, time.Second), healAndAudit(c, clients)
	}
}
