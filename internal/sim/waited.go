package sim

import "time"

// Waited is zero even after a pause, since a paused node reads no commands.
func (w *waiter) Waited() time.Duration { return 0 }
