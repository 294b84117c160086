package session

import (
	"maps"
	"slices"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
)

// settlements tell the node what has become of the messages of scripts and transactions: see core/notices.go. If a
// session never gets a write's reply, or dies, it says nothing of that write's notice, and the subscribers are closed.
type settlements struct {
	unsent    map[cluster.GroupID]*kv.Settlement
	submitted int           // calls that are under way, which the node answers at once
	renewAt   time.Duration // zero while no message waits
}

// renewEvery needs no timer. While messages wait, some call ends at least every AnswerWithin.
const renewEvery = time.Second

func (s *settlements) areSettled() bool { return len(s.unsent)+s.submitted == 0 }

// fate is what has become of a message.
type fate uint8

const (
	pending fate = iota
	posted
	lost
)

func (p *pipeline) settle(a *announcement, f fate) {
	if a.notice.Number == 0 || !a.isLast && f != lost {
		return
	}
	g, all := a.notice.Group(p.host.Cluster().Groups), &p.announced.settlements
	if all.unsent == nil {
		all.unsent = map[cluster.GroupID]*kv.Settlement{}
	}
	if all.unsent[g] == nil {
		all.unsent[g] = new(kv.Settlement)
	}
	s := all.unsent[g]
	if f == lost {
		s.Lost.Add(a.topic)
	}
	if f == pending {
		s.Renewed = append(s.Renewed, a.notice.Number)
	} else if a.isLast {
		s.Done = append(s.Done, a.notice.Number)
	}
}

func (p *pipeline) sendSettlements() {
	a := p.announced
	switch {
	case a.areDone():
		a.renewAt = 0
	case a.renewAt == 0:
		a.renewAt = p.now + renewEvery
	case p.now >= a.renewAt:
		a.renewAt = p.now + renewEvery
		for _, list := range [...][]announcement{a.sending, a.waiting} {
			for i := range list {
				p.settle(&list[i], pending)
			}
		}
	}
	if a.unsent == nil {
		return
	}
	for _, g := range slices.Sorted(maps.Keys(a.unsent)) {
		a.submitted++
		p.host.Submit(&Call{Group: &g, Request: a.unsent[g].Request(), Arrived: p.now, done: func([]byte) { a.submitted-- }})
	}
	a.unsent = nil
}
