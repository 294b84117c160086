package apply

import "github.com/tarrow/holdfast/internal/kv"

// KeyCount returns how many keys the replica holds, as of the last entry that was applied.
func (e *Executor) KeyCount() int64 { return e.machine.KeyCount() }

// noteServed leaves out the steps of moves, and a request that will be run again, here or in another group.
func (e *Executor) noteServed(request *kv.Request, result kv.Result) {
	if result.Postponed == 0 && !result.WrongGroup && !request.IsMoveStep() {
		e.Served(*request)
	}
}
