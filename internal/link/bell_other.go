//go:build !linux

package link

import "time"

// Bell is how a node's threads wait for its next turn. Several may wait at once, and each ring wakes one of them.
// Calls of Set and Mute must not overlap.
type Bell struct {
	rings chan struct{}
	timer *time.Timer
}

// NewBell returns a bell that is not set.
func NewBell() (*Bell, error) {
	b := &Bell{rings: make(chan struct{}, 1)}
	b.timer = time.AfterFunc(never, b.Ring)
	return b, nil
}

// Set makes the bell ring after a time, in place of the last that was set. If a socket is given,
// it also rings once as soon as that has a packet to read.
func (b *Bell) Set(after time.Duration, s *Socket) {
	b.timer.Reset(after)
	if s != nil {
		s.endpoint.bell.Store(b)
		s.endpoint.ringIfUnread()
	}
}

// Mute keeps a socket's packets from ringing the bell until it is set again.
func (b *Bell) Mute(s *Socket) { s.endpoint.bell.Store(nil) }

// BellsWatchFiles says that SetFile does not work on this system.
const BellsWatchFiles = false

// SetFile does nothing.
func (*Bell) SetFile(int) {}

// MuteFile does nothing.
func (*Bell) MuteFile() {}

// ForgetFile does nothing.
func (*Bell) ForgetFile() {}

// Wait returns when the bell rings.
func (b *Bell) Wait() { <-b.rings }

// Ring ends one present Wait, or else the next. Any goroutine may call it, even after Close.
func (b *Bell) Ring() {
	select {
	case b.rings <- struct{}{}:
	default:
	}
}

// Close releases a bell that nobody waits for.
func (b *Bell) Close() error {
	b.timer.Stop()
	return nil
}

// Doze is Wait, which here costs nothing between rings.
func (b *Bell) Doze() { b.Wait() }
