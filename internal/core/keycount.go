package core

// KeyCount returns how many keys the replica holds, as of the last entry that was applied.
func (e *Executor) KeyCount() int64 { return e.machine.KeyCount() }
