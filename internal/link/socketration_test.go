package link

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"
)

// usualSendBuffer is what a socket gets where net.core.wmem_max is 212,992.
const usualSendBuffer = 2 * 212992

func deadHost(i int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 9, byte(i / 250), byte(2 + i%250)}), 7100)
}

func smallRun(to netip.AddrPort) run { return run{to, 100, make([]byte, 100)} }

func TestAnyNumberOfDeadHostsLeaveRoomForTheLiving(t *testing.T) {
	const beat, beatsPerWait = 30 * time.Millisecond, 100
	for _, dead := range []int{1, 3, 40, 200, 400} {
		var ration unanswered
		order := rand.New(rand.NewPCG(1, 0))
		now, held, tried := time.Now(), 0, map[int]bool{}
		for beats := range 20 * beatsPerWait {
			if now = now.Add(beat); beats%beatsPerWait == 0 {
				held = 0 // the system gives up on them all, and begins again
			}
			settled := beats >= 5*beatsPerWait
			for _, host := range order.Perm(dead) { // as in Mesh.Flush
				if ration.admit(now, smallRun(deadHost(host)), held, usualSendBuffer) {
					held, tried[host] = held+960, settled
				}
			}
			if held > usualSendBuffer*9/10 {
				t.Fatalf("%d dead hosts hold %d bytes of %d", dead, held, usualSendBuffer)
			}
			// The very first packets to hundreds of hosts fill the share, since nothing yet tells the dead from the idle.
			idle := deadHost(dead)
			if (settled || dead <= 40) && beats%10 == 9 && !ration.admit(now, smallRun(idle), held, usualSendBuffer) {
				t.Fatalf("%d dead hosts that hold %d bytes leave no room to call an idle peer", dead, held)
			}
			ration.heard(idle)
		}
		for host := range dead {
			if !tried[host] {
				t.Fatalf("host %d of %d is no longer tried, so its return would go unnoticed", host, dead)
			}
		}
	}
}

func TestNothingIsKeptBackFromASilentPeerWhosePacketsLeaveTheHost(t *testing.T) {
	var ration unanswered
	longest := run{deadHost(0), maxPacket, make([]byte, maxRunPackets*maxPacket)}
	for i := range 1000 {
		if !ration.admit(time.Now(), longest, i%2*maxPacket, usualSendBuffer) {
			t.Fatalf("run %d was kept back", i)
		}
	}
}

func TestABufferThatTheLivingHaveFilledIsNotHeldAgainstAnIdlePeer(t *testing.T) {
	var ration unanswered
	if !ration.admit(time.Now(), smallRun(deadHost(0)), usualSendBuffer*9/10, usualSendBuffer) {
		t.Error("the first packet was kept back")
	}
}
