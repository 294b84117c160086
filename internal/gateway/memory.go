package gateway

import "sync/atomic"

const (
	// allowance is what each connection may hold without drawing on the shared
	// budget. Ordinary requests fit in it, so greedy connections cannot starve
	// them, and they touch no shared counter.
	allowance = 8 << 10
	// maxBacklog is what a connection may hold before it is no longer read. It
	// is generous because many clients send a whole pipeline before they read.
	maxBacklog = 64 << 20
	// requestOverhead is roughly the size of a request, apart from its bytes.
	requestOverhead = 320
)

// memory is the budget that all connections share.
type memory struct {
	limit int64
	used  atomic.Int64
	short atomic.Bool
}

// wasShort reports whether anyone has lacked memory since the last call.
func (m *memory) wasShort() bool { return m.short.Swap(false) }

// account is the memory held by one connection. Its lock guards it.
type account struct {
	shared *memory
	held   int
}

// add records a change in the memory held, whether or not there is room.
func (a *account) add(bytes int) {
	before := max(a.held, allowance)
	a.held += bytes
	if drawn := max(a.held, allowance) - before; drawn != 0 {
		a.shared.used.Add(int64(drawn))
	}
}

// hasRoom reports whether the connection may hold so many more bytes.
func (a *account) hasRoom(bytes int) bool {
	if a.held+bytes <= allowance || a.shared.used.Load()+int64(bytes) <= a.shared.limit {
		return true
	}
	a.shared.short.Store(true)
	return false
}
