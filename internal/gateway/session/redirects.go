package session

import (
	"math/big"
	"time"

	"github.com/tarrow/holdfast/internal/kv"
)

// Redirects says where a sick node sends its clients.
type Redirects struct {
	// To holds an address for each group, or "" if the node serves that group itself.
	To []string
	// Linger is how long they may still be given once the node has withdrawn them.
	Linger time.Duration
}

// redirected remembers which slots a connection has lately been sent away for.
//
// A client that gets MOVED sends the command again by itself. That must not split a pipeline, part a transaction
// from its WATCH, or let a later command overtake. So a slot is first redirected only at a command that came alone,
// outside any transaction. The client may have sent more by then, so whatever follows in that slot is redirected too.
type redirected struct {
	slots big.Int // a bit for each
	by    *Cluster
	until time.Duration
}

// redirect returns the MOVED for a command that is in no transaction, or nil if it is to run here.
func (s *Session) redirect(slot uint16) []byte {
	alone := s.first == nil && len(s.unparsed) == 0 && s.transaction == nil
	if s.host.Redirecting() && alone && !s.client.IgnoresRedirects() && s.host.Cluster().refuge(slot) != "" {
		if s.redirected == nil {
			s.redirected = &redirected{}
		}
		s.redirected.slots.SetBit(&s.redirected.slots, int(slot), 1)
	}
	return s.followRedirect(slot)
}

// followRedirect returns the MOVED for any command whose slot has been redirected.
func (s *Session) followRedirect(slot uint16) []byte {
	r := s.redirected
	if r == nil {
		return nil
	}
	moved := r.slots.Bit(int(slot)) == 1
	if view := s.host.Cluster(); moved && view.refuge(slot) != "" {
		r.by, r.until = view, s.now+view.Redirects.Linger
	}
	if s.now >= r.until {
		s.redirected = nil
	} else if moved && r.by.refuge(slot) != "" {
		return errorf("MOVED %d %s", slot, r.by.refuge(slot))
	}
	return nil
}

// followRedirectInMulti leaves a watched transaction alone, since its copy would run with nothing watched.
// It cannot overtake: either its WATCH came before the redirect, or that was redirected, and it is aborted.
func (s *Session) followRedirectInMulti(args [][]byte) []byte {
	if s.redirected == nil || s.transaction.watched {
		return nil
	}
	data, refusal := kv.Prepare(args)
	if refusal != nil {
		data, refusal = kv.Lookup(args[0]).PrepareAcross(args, refusal)
	}
	if refusal != nil {
		return nil
	}
	return s.followRedirect(data.Slot)
}

func (c *Cluster) refuge(slot uint16) string {
	if c.Redirects == nil {
		return ""
	}
	return c.Redirects.To[c.Slots.GroupOf(int(slot))]
}
