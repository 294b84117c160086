package sim

import (
	"errors"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/core"
	"github.com/tarrow/holdfast/internal/knownbug"
)

// acceptLossAfterAReplacement has n6 replace n5. All the voters but n4 then lose their disks, and an operator accepts that.
// It returns an error if the group stays without a leader.
func acceptLossAfterAReplacement(t *testing.T, survivorMissesIt bool) error {
	c := New(Options{Seed: 1, Spares: 1})
	c.ExpectRecovery(SettleWithin)
	survivor, emptied := c.Node(4), []*Node{c.Node(1), c.Node(2), c.Node(3), c.Node(6)}
	if c.Run(time.Second); survivorMissesIt {
		survivor.Crash()
	}
	changeMembers(t, c, append(joining(6), leaving(5))...)
	c.Run(2 * time.Second)
	survivor.Crash()
	for _, n := range emptied {
		n.Wipe()
	}
	for _, n := range emptied {
		n.VouchForFile()
		n.Start()
	}
	survivor.Start()
	if c.Run(SettleWithin); c.Leader(0) != nil || c.Err() != nil {
		t.Fatalf("the group did not wait for an operator; error: %v", c.Err())
	}
	for _, n := range emptied {
		n.Crash()
		n.Start()
		n.Do(func(node *core.Core) { node.Replicas.AcceptEmpty() })
	}
	if c.RunUntil(3*SettleWithin, func() bool { return c.Leader(0) != nil }); c.Err() != nil {
		t.Fatal(c.Err())
	} else if c.Leader(0) == nil {
		status, _ := survivor.Status(0)
		return errors.New("every node runs, and the survivor says: " + status.Waiting)
	}
	return nil
}

func TestAnAcceptedLossEndsTheWaitOfASurvivorThatMissedAReplacement(t *testing.T) {
	if err := acceptLossAfterAReplacement(t, false); err != nil {
		t.Fatalf("though the survivor saw the replacement: %v", err)
	}
	knownbug.Expect(t, "C1411", acceptLossAfterAReplacement(t, true))
}
