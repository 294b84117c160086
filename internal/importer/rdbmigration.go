package importer

import (
	"errors"
	"fmt"
	"slices"

	"github.com/tarrow/holdfast/internal/cluster"
)

// A migration is the slots that a Valkey primary was receiving when it saved its file. The file has only some of
// their keys, and perhaps not their last values. They are left out, since the slots' owner has them all.
type migration []slotRange

type slotRange struct{ first, last uint64 }

func (f *rdbReader) readMigration() {
	var m migration
	f.textUpTo(0) // its name
	for range f.counted {
		if r := (slotRange{first: f.length(), last: f.length()}); r.first <= r.last && r.last < slotCount {
			m = append(m, r)
		} else {
			f.fail(errors.New("a migration names slots that do not exist"))
		}
	}
	if len(m) > 0 {
		f.arriving = append(f.arriving, m)
	}
}

func (f *rdbFile) isArriving(key string) bool {
	return slices.ContainsFunc(f.arriving, func(m migration) bool {
		slot := uint64(cluster.Slot([]byte(key)))
		return slices.ContainsFunc(m, func(r slotRange) bool { return r.first <= slot && slot <= r.last })
	})
}

// checkMigrations makes sure that the owner's file was given too, and was saved while it still had the slots. It gives
// them all up at once, so one key shows that. holders counts the files that have keys of each slot.
func (f *rdbFile) checkMigrations(holders *[slotCount]int) error {
	isHeld := func(r slotRange) bool { return slices.Max(holders[r.first:r.last+1]) > 0 }
	for _, m := range f.arriving {
		if !slices.ContainsFunc(m, isHeld) {
			return fmt.Errorf("%s was saved while slots %d-%d were being migrated to its server, and no other file has their keys; "+
				"save every primary again when the migration has ended", f.file.Name(), m[0].first, m[0].last)
		}
	}
	return nil
}
