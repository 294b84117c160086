package backup

import (
	"context"
	"fmt"
	"io"

	"github.com/tarrow/holdfast/internal/cluster"
	"github.com/tarrow/holdfast/internal/kv"
	"github.com/tarrow/holdfast/internal/storage"
)

// takeBackReleased gives a copy the slots that it was handing to another group, unless the backup has them from after that move.
func (m *manifest) takeBackReleased(source *storage.GivenUp, base string, progress io.Writer) error {
	ownership, err := kv.OwnershipOf(source)
	if err != nil || ownership == nil || ownership.Move == nil || ownership.Move.Stage != kv.Released {
		return err
	}
	move := ownership.Move
	adopted, err := m.adoptedSince(move, base)
	if err != nil {
		return err
	}
	rest := *move.Slots
	for i := range rest {
		rest[i] &^= adopted[i]
	}
	if adopted.Len() > 0 {
		fmt.Fprintf(progress, "slots %s come from the backup, which has them from after their move to group %d\n", adopted.String(), move.To)
	}
	if rest.Len() > 0 {
		fmt.Fprintf(progress, "slots %s come from the copy, without any writes that group %d took after their move to it\n", rest.String(), move.To)
		ownership.TakeBack(source, &rest)
	}
	return nil
}

// adoptedSince returns the slots of a move that the backup has from its target, or from a later owner.
func (m *manifest) adoptedSince(move *kv.Move, base string) (slots cluster.SlotSet, _ error) {
	for _, listed := range m.parts {
		if listed.slots.Shared(move.Slots) == 0 {
			continue
		}
		found := *listed
		if err := found.verify(context.Background(), base, m.foundedGroups); err != nil {
			return slots, err
		}
		for _, claim := range found.claims {
			for slot := claim.First; slot <= claim.Last && claim.Epoch >= move.Epoch; slot++ {
				if listed.slots.Has(slot) && move.Slots.Has(slot) {
					slots.Add(slot, slot)
				}
			}
		}
	}
	return slots, nil
}
