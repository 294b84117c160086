package link

import (
	"math"
	"net/netip"
	"time"
)

// All peers share the socket's send buffer. Linux keeps the packets for a dead host of the same subnet in it
// while it asks for the host's hardware address, for three seconds at a time. Two such hosts can fill a buffer
// of the usual size, and then nothing can be sent to the living.
//
// So the addresses that do not answer share half of the buffer, and each may take only as much as it leaves
// free for the others. That is the dynamic threshold of a switch with shared memory. A further quarter
// is kept for the first packets to an address, since its peer may merely have been idle.
//
// The system tells how much it holds in all, but not for whom. Each address is therefore charged with
// what it was lately sent, or with all that the system holds if that is less. Where packets leave the
// host at once, as they do when a link is cut further on, none is kept back.

const (
	// chargeLife is the time constant with which charges fade. It is well beyond the system's wait.
	chargeLife = 10 * time.Second
	fadeEvery  = 50 * time.Millisecond
	// packetOverhead is about what the system adds to the size of each packet that it holds.
	packetOverhead = 1024
)

// unanswered rations the send buffer among the addresses that do not answer.
type unanswered struct {
	charges map[netip.AddrPort]int // in bytes
	total   int
	fadedAt time.Time
}

// admit reports whether a run may be sent while the system holds so much of a buffer of that size, and charges for it if so.
func (u *unanswered) admit(now time.Time, r run, held, size int) bool {
	u.fade(now)
	cost := len(r.data) + packetOverhead*((len(r.data)+r.size-1)/r.size)
	charge, share := u.charges[r.to], size/2
	if charge == 0 {
		share = size * 3 / 4
	}
	if free := share - min(u.total, held); held > 0 && min(charge, held)+cost > free {
		return false
	}
	if u.charges == nil {
		u.charges = map[netip.AddrPort]int{}
	}
	u.charges[r.to] += cost
	u.total += cost
	return true
}

// heard clears the charge of an address from which a packet has come, so that the answer is not kept back.
func (u *unanswered) heard(from netip.AddrPort) {
	if charge, charged := u.charges[from]; charged {
		// The total keeps the charge, under no address, since anyone can forge a source.
		delete(u.charges, from)
		u.charges[netip.AddrPort{}] += charge
	}
}

func (u *unanswered) fade(now time.Time) {
	elapsed := now.Sub(u.fadedAt)
	if elapsed < fadeEvery {
		return
	}
	kept := math.Exp(-float64(elapsed) / float64(chargeLife))
	u.total, u.fadedAt = 0, now
	for address, charge := range u.charges {
		if charge = int(kept * float64(charge)); charge == 0 {
			delete(u.charges, address)
		} else {
			u.charges[address] = charge
			u.total += charge
		}
	}
}
