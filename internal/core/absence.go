package core

import (
	"time"

	"github.com/tarrow/holdfast/internal/link"
	"github.com/tarrow/holdfast/internal/wire"
)

// absence has a node find out whether an operator gave one of its groups up while it was stopped or paused. Its
// fellow members cannot say, since they were away too. So it greets its contacts and reads the register from the catalog,
// and until it has that answer, its leaders serve no keys.
//
// The wait is bounded, because a connected majority must serve whatever else is out of its reach.
type absence struct {
	*Core
	waitUntil time.Duration // by the node's time awake
	greeted   bool
}

// Both are multiples of Timing.Patience. The wait allows for a handshake and a forwarded read on the slowest links.
const shortestAbsence, waitAfterAbsence = 2, 3

// end is called when the node begins to run again.
func (a *absence) end() {
	if a.config.Register.Cluster != 0 && len(a.Replicas.held) > 0 {
		a.waitUntil, a.greeted = a.node.Awake()+waitAfterAbsence*a.node.Timing.Patience, false
	}
}

// noteGap takes the time since the node's last turn.
func (a *absence) noteGap(gap time.Duration) {
	if gap >= shortestAbsence*a.node.Timing.Patience {
		a.end()
	}
}

func (a *absence) awaitsNews() bool { return a.node.Awake() < a.waitUntil }

func (a *absence) tick() {
	if !a.awaitsNews() {
		return
	}
	if !a.greeted {
		a.greeted = true
		a.greetContacts()
	}
	wait := a.waitUntil
	a.registrar.read(func() {
		if a.waitUntil == wait { // or the answer may be from before another pause
			a.waitUntil = 0
		}
	})
}

// greetContacts makes each compare its register with this node's, which needs no leader of the catalog.
func (a *absence) greetContacts() {
	for _, id := range a.Directory.contacts() {
		if id != a.config.Self && a.node.Peer(id) == nil {
			a.send(id, link.Data, wire.Append(nil, kindDigest, a.Directory.digest))
		}
	}
}
