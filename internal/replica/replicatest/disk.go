package replicatest

import (
	"slices"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/replica"
)

// disk is all that is durable on a node. Its slices are never changed in place,
// so a copy of it is a backup.
type disk struct {
	log    replica.Saved // without Applied and Members
	data   data
	synced uint64
}

// data is a state machine: the list of values written.
type data struct {
	applied replica.Position
	members cluster.Members
	values  []string
}

func foundingDisk(members cluster.Members) disk {
	birth := replica.Position{Term: cluster.FoundingIndex, Index: cluster.FoundingIndex}
	return disk{
		log:  replica.Saved{VoteState: replica.VoteState{Term: birth.Term}, Prev: birth},
		data: data{applied: birth, members: members}, synced: 1,
	}
}

func (d *disk) write(w replica.Write) {
	log := &d.log
	log.VoteState, log.Commit = w.VoteState, w.Commit
	if len(w.Entries) == 0 && !w.Truncates {
		return
	}
	keep := 0
	for i, e := range log.Entries {
		if replica.PositionOf(e) == w.Prev {
			keep = i + 1
		}
	}
	if keep == 0 {
		log.Prev = w.Prev
	}
	log.Entries = slices.Concat(log.Entries[:keep], w.Entries)
}

// saved is what a starting process finds.
func (d *disk) saved() replica.Saved {
	saved := d.log
	saved.Applied, saved.Members, saved.Entries = d.data.applied, d.data.members, slices.Clone(saved.Entries)
	return saved
}

func (d *disk) has(value string) bool {
	for _, e := range d.log.Entries {
		if string(entry.Payload(e)) == value {
			return true
		}
	}
	return slices.Contains(d.data.values, value)
}
