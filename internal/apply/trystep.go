package apply

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/dispute"
	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/wire"
)

const (
	// quickWork ends a TryStep, as soon as a request is finished. The meter prices every call to the
	// store as if it went to Pebble, so from memory this takes about a quarter of a millisecond.
	quickWork = 2 << 20
	// maxQuickBytes is the size of the largest request that TryStep runs.
	maxQuickBytes = 16 << 10
)

// TryStep is Step for a goroutine that must not wait. It stops before the first write that is large or
// whose data is not in memory, which may be in the middle of an entry. So if the result says More,
// the same work must be given to Step before anything else is done with the Executor or its store.
func (e *Executor) TryStep(w *Work) (Result, error) {
	e.hurried = true
	defer func() { e.hurried = false }()
	return e.Step(w)
}

// mayRun reports whether the step may go on to a request.
func (e *Executor) mayRun(request *kv.Request, spent int) bool {
	return !e.hurried || spent < quickWork && request.Scope == kv.NamedKeys && len(request.Body) <= maxQuickBytes && request.WideWork() == 0
}

// mayBegin reports whether the step may go on to an entry. TryStep begins none that has more
// to do than its requests, such as a sweep before them or a hash after them.
func (e *Executor) mayBegin(next *raftpb.Entry) bool {
	if !e.hurried {
		return true
	}
	payload := entry.Payload(next)
	if len(payload) == 0 {
		return true
	}
	header, err := entry.ReadHeader(wire.NewReader(payload))
	return err == nil && header.Type == entry.Writes && e.spent < quickWork &&
		header.UnixMilli/dispute.HashEveryMilli == e.date/dispute.HashEveryMilli && !e.machine.SweepsBriefly(header.UnixMilli)
}
