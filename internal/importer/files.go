package importer

import (
	"context"
	"fmt"
	"time"

	"github.com/tarrow/holdfast/internal/cluster"
)

// openFiles reads all of the files before anything is written, and counts their keys. They stay open, so a
// server that saves again meanwhile does not change them.
func (im *importer) openFiles(ctx context.Context) error {
	im.report.enter("checking the files")
	var keys, holders [slotCount]int
	var expired int
	for _, path := range im.Files {
		f, err := openRDB(path)
		if err != nil {
			return err
		}
		if im.files = append(im.files, f); f.isTooNew() {
			im.report.doubt(fmt.Sprintf("%s has the format %q, which is newer than the import knows", path, f.header))
		}
		var holds [slotCount]bool
		now := time.Now().UnixMilli()
		err = f.read(im, true, func(key string, v *value) error {
			slot := cluster.Slot([]byte(key))
			if keys[slot]++; !holds[slot] {
				holds[slot] = true
				holders[slot]++
			}
			if v.deadline != 0 && v.deadline < now {
				expired++
			}
			im.total = im.report.compared.Add(1)
			return ctx.Err()
		})
		if err != nil {
			return err
		}
	}
	for _, f := range im.files {
		if err := f.checkMigrations(&holders); err != nil {
			return err
		}
	}
	if expired > 0 {
		im.report.say("%d of the %d keys have expired since they were saved.", expired, im.total)
	}
	// A key can be in two files only if its slot is. Such slots are checked a few million keys at a time.
	shared, count := map[int]bool{}, 0
	for slot := range slotCount {
		if holders[slot] > 1 {
			shared[slot], count = true, count+keys[slot]
		}
		if count > 3<<20 || count > 0 && slot == slotCount-1 {
			if err := im.refuseRepeats(ctx, shared); err != nil {
				return err
			}
			shared, count = map[int]bool{}, 0
		}
	}
	return nil
}

func (im *importer) refuseRepeats(ctx context.Context, slots map[int]bool) error {
	seen := map[[2]uint64]bool{}
	return im.readFiles(true, func(key string, _ *value) error {
		if slots[cluster.Slot([]byte(key))] {
			name := [2]uint64{hashOf(0, key), hashOf(1, key)}
			if seen[name] {
				return fmt.Errorf("key %q is in an earlier file too; give one file for each primary", key)
			}
			seen[name] = true
		}
		return ctx.Err()
	})
}

func (im *importer) submitFiles(submit submitter) error {
	im.report.expected.Store(im.total)
	return im.readFiles(false, submit)
}

func (im *importer) readFiles(checkOnly bool, take submitter) error {
	for _, f := range im.files {
		if err := f.read(im, checkOnly, take); err != nil {
			return err
		}
	}
	return nil
}
