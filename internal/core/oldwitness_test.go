package core_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/knownbug"
	"github.com/tarrow/holdfast/internal/sim"
)

// n2 reboots and is given to init again before the group's birth, so no entry names its earlier incarnation. The images
// of n1, which leads, and n3 remember that incarnation's count of syncs, which is higher than the present one's.
func TestTwoOldDisksDoNotStopAGroupByAccusingAMendedVoter(t *testing.T) {
	c := sim.New(sim.Options{Unvouched: true})
	mended, late, restored := c.Node(2), c.Node(5), []*sim.Node{c.Node(1), c.Node(3)}
	late.Crash()
	mended.PowerOff() // a reboot makes the count jump
	mended.Start()
	c.Run(3 * time.Second)
	images := []sim.Image{restored[0].Image(), restored[1].Image()}
	mended.PowerOff()
	mended.InitAgain()
	mended.Start()
	late.Start()
	c.ExpectRecovery(sim.SettleWithin)
	mustReply(t, c, mended, "+OK\r\n", "SET", "k", "v")
	c.Run(5 * time.Second)
	mended.Crash() // or it would remember that it has answered that charge
	mended.Start()
	c.Run(5 * time.Second)
	for i, n := range restored {
		n.RollBack(images[i])
	}
	for _, n := range restored {
		n.Start()
	}
	c.Run(sim.SettleWithin)
	if c.Err() != nil {
		t.Fatal(c.Err())
	}
	var symptom error
	if status, _ := c.Node(4).Status(0); !status.Ready {
		symptom = fmt.Errorf("n4 %s", status.Waiting)
	}
	knownbug.Expect(t, "C20", symptom)
}
