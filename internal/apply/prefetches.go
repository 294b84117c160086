package apply

import (
	"iter"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/wire"
)

// Prefetches yields one for each request of an entry, which need not have committed. None has a
// permit, since many run at once: a costly write reads ahead for itself when it is applied.
// Whatever is malformed is left for the Executor to report.
func Prefetches(e *raftpb.Entry) iter.Seq[kv.Prefetch] {
	return func(yield func(kv.Prefetch) bool) {
		if !entry.HasWrites(e) {
			return
		}
		r := wire.NewReader(entry.Payload(e))
		header, err := entry.ReadHeader(r)
		for err == nil && r.More() {
			_, encoded := entry.ReadRequest(r)
			request, err := kv.DecodeRequest(encoded)
			if err != nil || !yield(kv.Prefetch{Request: request, UnixMilli: header.UnixMilli}) {
				return
			}
		}
	}
}

// NextSweep returns a prefetch of the sweeps that will soon be due, unless it has returned the same before.
func (e *Executor) NextSweep(unixMilli int64) (_ kv.Prefetch, ok bool) {
	prefetch, place, soon := e.machine.NextSweep(unixMilli)
	ok, e.sweepPlace = soon && place != e.sweepPlace, place
	return prefetch, ok
}
