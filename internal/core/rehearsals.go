package core

import (
	"iter"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/wire"
)

// Rehearsals yields one for each request of an entry, which need not have committed. None has a
// permit, since many run at once: a costly write reads ahead for itself when it is applied.
// Whatever is malformed is left for the Executor to report.
func Rehearsals(e *raftpb.Entry) iter.Seq[kv.Rehearsal] {
	return func(yield func(kv.Rehearsal) bool) {
		if !entry.HasWrites(e) {
			return
		}
		r := wire.NewReader(entry.Payload(e))
		header, err := entry.ReadHeader(r)
		for err == nil && r.More() {
			_, encoded := entry.ReadRequest(r)
			request, err := kv.DecodeRequest(encoded)
			if err != nil || !yield(kv.Rehearsal{Request: request, UnixMilli: header.UnixMilli}) {
				return
			}
		}
	}
}

// NextSweep returns a rehearsal of the sweeps that will soon be due, unless it has returned the same before.
func (e *Executor) NextSweep(unixMilli int64) (_ kv.Rehearsal, ok bool) {
	rehearsal, place, soon := e.machine.NextSweep(unixMilli)
	ok, e.sweepPlace = soon && place != e.sweepPlace, place
	return rehearsal, ok
}
