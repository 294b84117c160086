package backup

import (
	"context"
	"fmt"
	"io"
	"slices"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/storage"
)

// admit takes the result of a check that the backup is of some cluster, and whether the operator has waived that.
func (m *manifest) admit(doubt error, waived bool) error {
	if m.isForeign = doubt != nil; waived {
		return nil
	}
	return doubt
}

// takeBackReleased gives a copy the slots that it was handing to another group, unless the backup has them from after that move.
func (m *manifest) takeBackReleased(source *storage.GivenUp, base string, progress io.Writer) error {
	ownership, err := kv.OwnershipOf(source)
	if err != nil || ownership == nil || ownership.Move == nil || ownership.Move.Stage != kv.Released {
		return err
	}
	move := ownership.Move
	later, err := m.claimsSince(move, base)
	if err != nil {
		return err
	}
	adopted, err := m.descendants(move, later, base)
	if err != nil {
		return err
	}
	rest, doubted := *move.Slots, slotsOf(later)
	for i := range rest {
		rest[i] &^= adopted[i]
		doubted[i] &^= adopted[i]
	}
	if adopted.Len() > 0 {
		fmt.Fprintf(progress, "slots %s come from the backup, which has them from after their move to group %d\n", adopted.String(), move.To)
	}
	if rest.Len() > 0 {
		fmt.Fprintf(progress, "slots %s come from the copy, without any writes that group %d took after their move to it\n", rest.String(), move.To)
		ownership.TakeBack(source, &rest)
	}
	if doubted.Len() > 0 {
		fmt.Fprintf(progress, "the backup has slots %s from after a restore or a mend, and may lack the copy's writes; keep it for those made since\n", doubted.String())
	}
	return nil
}

// descendants returns the slots of those later claims that only moves have led to, so that their data continues what was
// released. A restore gives a later claim too, and so does a mend, but with data that may be older.
func (m *manifest) descendants(move *kv.Move, later []cluster.SlotRange, base string) (cluster.SlotSet, error) {
	isOwn := func(c cluster.SlotRange) bool { return c.Group == move.To && c.Epoch == move.Epoch }
	var mended uint64
	if slices.ContainsFunc(later, func(c cluster.SlotRange) bool { return !isOwn(c) }) {
		for _, listed := range m.parts { // the slots' owner may have been founded after the mend
			found := *listed
			if err := found.verify(context.Background(), base, m.foundedGroups); err != nil {
				return cluster.SlotSet{}, err
			}
			mended = max(mended, found.mended)
		}
	}
	return slotsOf(slices.DeleteFunc(slices.Clone(later), func(c cluster.SlotRange) bool {
		return !isOwn(c) && (c.Epoch == move.Epoch || mended >= move.Epoch || c.Epoch-move.Epoch >= lostEpochs/2) // a restore leaps by about lostEpochs
	})), nil
}

// claimsSince returns the backup's claim to each slot of a move that it has from that move's epoch or a later one.
// Another cluster's backup has none, since a restore begins the epochs again.
func (m *manifest) claimsSince(move *kv.Move, base string) (claims []cluster.SlotRange, _ error) {
	for _, listed := range m.parts {
		if m.isForeign || listed.slots.Shared(move.Slots) == 0 {
			continue
		}
		found := *listed
		if err := found.verify(context.Background(), base, m.foundedGroups); err != nil {
			return claims, err
		}
		for _, claim := range found.claims {
			for slot := claim.First; slot <= claim.Last && claim.Epoch >= move.Epoch; slot++ {
				if listed.slots.Has(slot) && move.Slots.Has(slot) {
					claims = append(claims, cluster.SlotRange{First: slot, Last: slot, Group: claim.Group, Epoch: claim.Epoch})
				}
			}
		}
	}
	return claims, nil
}

func slotsOf(claims []cluster.SlotRange) (slots cluster.SlotSet) {
	for _, claim := range claims {
		slots.Add(claim.First, claim.Last)
	}
	return slots
}
