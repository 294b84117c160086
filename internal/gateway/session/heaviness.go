package session

import (
	"time"

	"github.com/tarrow/holdfast/internal/kv"
)

const (
	// A connection's writes are forgotten over about heavinessMemory.
	heavinessMemory = 4 * time.Second
	// Its heaviness is 1 from so many bytes remembered, which is 2 KiB a second, and one more at each sixteen times as many.
	firstHeavyBytes = 8 << 10
)

// recentWrites is how much a connection has written lately.
type recentWrites struct {
	bytes int64
	at    time.Duration
}

// weigh counts a request that is about to be submitted, and sets its Heaviness by those before it.
func (w *recentWrites) weigh(r *kv.Request, now time.Duration) {
	if !r.Write {
		return
	}
	w.bytes = w.bytes * heavinessMemory.Microseconds() / (heavinessMemory + now - w.at).Microseconds()
	for r.Heaviness = 0; r.Heaviness < kv.MaxHeaviness && w.bytes >= firstHeavyBytes<<(4*r.Heaviness); {
		r.Heaviness++
	}
	w.bytes, w.at = w.bytes+int64(len(r.Body)), now
}
