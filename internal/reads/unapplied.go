package reads

import (
	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/wire"
)

// maxUnappliedBytes is the most log that a follower looks through in one turn for the sake of its reads.
const maxUnappliedBytes = 4 << 20

// unapplied is what a follower knows of the entries that it holds and has yet to release. It looks
// at them only when a read needs that, so a follower without reads pays nothing.
type unapplied struct {
	uncommitted
	upTo replica.Position // the last entry looked at
	// date is the latest of those entries'. Any replica that has applied one may have said that a key expired by then.
	date int64
}

// extend takes in the entries up to a position that the replica has reached. It reports false if they are too many.
func (u *unapplied) extend(r *replica.Replica, end replica.Position) bool {
	if u.upTo.Index <= r.Released() || !r.Holds(u.upTo) { // a later leader may have replaced them
		u.forgetUpTo(u.upTo.Index)
		u.upTo, u.date, u.anyKey = replica.Position{Index: r.Released()}, 0, 0
	}
	if u.forgetUpTo(r.Released()); end.Index <= u.upTo.Index {
		return true
	}
	entries, bytes := r.Unreleased(u.upTo.Index, end.Index)
	if bytes > maxUnappliedBytes {
		return false
	}
	for _, e := range entries {
		changes, date := reachOf(e)
		u.add(proposal{index: e.GetIndex(), Reach: changes})
		u.date = max(u.date, date)
	}
	u.upTo = end
	return true
}

// reachOf returns what an entry may change, and its date. One that does not hold requests, such as
// one that gives a slot away, is taken to change everything.
func reachOf(e *raftpb.Entry) (changes Reach, unixMilli int64) {
	r := wire.NewReader(entry.Payload(e))
	if !r.More() {
		return changes, 0
	}
	header, err := entry.ReadHeader(r)
	if err != nil || !entry.HasWrites(e) && header.Type != entry.Sweep {
		return Reach{wholeGroup: true}, 0
	}
	for r.More() {
		_, encoded := entry.ReadRequest(r)
		request, _ := kv.DecodeRequest(encoded) // the zero value has the widest scope
		changes.Add(&request)
	}
	return changes, header.UnixMilli
}
