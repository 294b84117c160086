package history

import (
	"errors"
	"maps"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/entry"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/wire"
)

// A cut says where each group's replay ends. It is found in two steps.
//
//  1. Take each log up to its last entry that is dated at or before the time. A date is the earliest that the entry can
//     have been made, so that includes all that was committed by then. Where dates cannot be believed, take the ceiling.
//  2. A step of a command that spans groups names the entries that it follows from. While one of those is
//     missing, end the step's own log just before the step.
//
// The second step loses nothing that was committed by the time, since all that such an entry follows from was committed
// even earlier. It trusts no clock. Entries up to the point before the floor are not looked at: what they follow from is
// in the floor, below which a cut never goes.

// ErrNoCut refuses a time that the history has, but at which no cut could be found.
var ErrNoCut = errors.New("the groups' logs do not fit together there")

// need says that an entry follows from one in some group's log.
type need struct {
	index       uint64
	group       int
	indexInThat uint64
}

// cutter is shown each entry of a window, in the order of its log.
type cutter struct {
	window
	unixMilli int64
	needs     map[int][]need
	dated     map[int]uint64 // the ends by date
	// latest is the last moment at which each group's entries so far may have been made, and reach the same for those in dated.
	latest map[int]int64
	reach  int64
}

func newCutter(w window, groups []int, unixMilli int64) *cutter {
	c := &cutter{window: w, unixMilli: unixMilli, needs: map[int][]need{}, dated: map[int]uint64{}, latest: map[int]int64{}, reach: unixMilli}
	for _, group := range groups {
		c.dated[group] = w.floor.Tracks[group].Mark
	}
	return c
}

func (c *cutter) see(group int, e *raftpb.Entry) {
	index := e.GetIndex()
	if index <= c.before.Tracks[group].Mark || index > c.ceiling.Tracks[group].Mark {
		return
	}
	r := wire.NewReader(entry.Payload(e))
	header, err := entry.ReadHeader(r)
	if err != nil || !header.Type.IsDated() { // the replay stops at an entry that it cannot read
		return
	}
	if c.latest[group] = max(c.latest[group], header.UnixMilli+header.Uncertainty); header.UnixMilli <= c.unixMilli && index > c.dated[group] {
		c.dated[group], c.reach = index, max(c.reach, c.latest[group])
	}
	for r.More() {
		_, encoded := entry.ReadRequest(r)
		if request, err := kv.DecodeRequest(encoded); err == nil {
			request.Follows(c.ceiling.FoundedGroups, func(other cluster.GroupID, at uint64) {
				c.needs[group] = append(c.needs[group], need{index, int(other), at})
			})
		}
	}
}

// cut returns each group's last index, and a time after which none of the included writes was sent.
func (c *cutter) cut() (ends map[int]uint64, reach int64, _ error) {
	ceiling := c.ceiling.Point
	if ends = maps.Clone(c.dated); !c.floor.Point.ClocksDiffer && !ceiling.ClocksDiffer && c.shorten(ends) {
		return ends, min(c.reach, ceiling.Ended), nil
	}
	for group := range ends {
		ends[group] = c.ceiling.Tracks[group].Mark
	}
	if !c.shorten(ends) {
		return nil, 0, ErrNoCut
	}
	return ends, ceiling.Ended, nil
}

// shorten is the second step. It fails if a log would end below the floor.
func (c *cutter) shorten(ends map[int]uint64) bool {
	for changed := true; changed; {
		changed = false
		for group, needs := range c.needs {
			for _, n := range needs {
				if n.index <= ends[group] && n.indexInThat > ends[n.group] {
					ends[group], changed = n.index-1, true
				}
			}
			if ends[group] < c.floor.Tracks[group].Mark {
				return false
			}
		}
	}
	return true
}

// assignSlots gives each slot to the group that has it at a cut. The steps of moves name no entries, so it is here that
// a cut fails if it has a later step without an earlier one. That is rare, and a cut of a little later will do.
func assignSlots(records map[int]*kv.Ownership) (map[int]*cluster.SlotSet, error) {
	var taken cluster.SlotSet
	slots, count := map[int]*cluster.SlotSet{}, 0
	for group, o := range records {
		slots[group] = new(cluster.SlotSet)
		for _, claim := range o.Served() {
			slots[group].Add(claim.First, claim.Last)
			taken.Add(claim.First, claim.Last)
			count += claim.Len()
		}
		for _, in := range o.Imports {
			if source := records[int(in.From)]; in.Adopted && source != nil && !hasReleased(source, in.Epoch) {
				return nil, ErrNoCut
			}
		}
	}
	for group, o := range records {
		if o.Move == nil || o.Move.Stage != kv.Released || mayHaveAdopted(records[int(o.Move.To)], o) {
			continue
		}
		for slot := range cluster.Slots { // the source still has their keys, and nobody has written to them since
			if o.Move.Slots.Has(slot) && !taken.Has(slot) {
				slots[group].Add(slot, slot)
				taken.Add(slot, slot)
				count++
			}
		}
	}
	if count != cluster.Slots || taken.Len() != cluster.Slots {
		return nil, ErrNoCut
	}
	return slots, nil
}

func hasReleased(source *kv.Ownership, epoch uint64) bool {
	stage, open := source.StageOf(epoch)
	return source.Mended >= epoch || source.Epoch >= epoch && (!open || stage == kv.Released)
}

// mayHaveAdopted is true of a target that is not in the cut.
func mayHaveAdopted(target, source *kv.Ownership) bool {
	if target == nil {
		return true
	}
	for _, in := range target.Imports {
		if in.From == source.Group {
			return in.Epoch > source.Move.Epoch || in.Epoch == source.Move.Epoch && in.Adopted
		}
	}
	return false
}
