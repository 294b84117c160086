package apply

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/wire"
)

// stopsForOtherCopy ends a step, once, before an entry that would delete a copy of moved slots which differs from
// the one that was adopted. Finding that out may take the disk, so TryStep stops before any step of a released move.
func (e *Executor) stopsForOtherCopy(next *raftpb.Entry, out *Result) (bool, error) {
	if !e.machine.Ownership().HasReleased() || e.unfinished.More() || e.stoppedAt == next.GetIndex() || len(entry.Payload(next)) == 0 {
		return false, nil
	}
	r := wire.NewReader(entry.Payload(next))
	if header, err := entry.ReadHeader(r); err != nil || header.Type != entry.Writes && header.Type != entry.CostlyWrites {
		return false, err
	}
	for r.More() {
		_, encoded := entry.ReadRequest(r)
		request, err := kv.DecodeRequest(encoded)
		if err != nil || e.hurried && request.IsMoveStep() {
			return true, err
		}
		if out.KeptOtherCopy, err = e.machine.ErasesOtherCopy(&request); err != nil || out.KeptOtherCopy {
			e.stoppedAt = next.GetIndex()
			return true, err
		}
	}
	return false, nil
}
