package kv

// Growth says how much disk space a request may need. A full disk takes the lesser
// kinds, since they are the way to empty it.
type Growth uint8

const (
	// Removes reads and deletes, and writes no value.
	Removes Growth = iota
	// Rewrites leaves no more data than it found, but writes a value again to do so.
	Rewrites
	// Adds may leave more data than it found.
	Adds
)

// Growth is that of the request's most demanding command.
func (r *Request) Growth() (most Growth) {
	if r.IsMoveStep() {
		return r.growthOfMoveStep()
	}
	if r.IsPost() || r.isDelivery() {
		return Rewrites // it leaves no data, but takes room in the log
	}
	var args [][]byte
	for c := range commandsIn(r.Body) {
		switch spec := c.spec(); {
		case len(c.name) == 0:
			return Adds
		case spec == nil:
			most = max(most, r.growthOfStep())
		case spec.Write:
			args = c.args(args[:0])
			most = max(most, spec.growth(args))
		case c.queued:
			most = max(most, Rewrites) // its reply is stored for a while
		}
	}
	return most
}

// IsFlush reports whether the request is FLUSHALL, which frees the most for the least.
func (r *Request) IsFlush() bool {
	name, _ := cutItem(r.Body)
	return string(name) == "flushall"
}

// OnlyDeletesKeys reports whether each of the request's commands deletes whole keys, and so stores only a short reply.
func (r *Request) OnlyDeletesKeys() bool {
	for c := range commandsIn(r.Body) {
		if name := string(c.name); name != "del" && name != "unlink" && name != "flushall" {
			return false
		}
	}
	return true
}

// compareAndSetGrowth lets a full disk take an MCAS that only deletes.
func compareAndSetGrowth(args [][]byte) Growth {
	for i := 3; i < len(args); i += 3 {
		if len(args[i]) > 0 {
			return Adds
		}
	}
	return Removes
}
