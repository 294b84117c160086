package storage

import (
	"errors"
	"testing"
	"time"

	"github.com/tarrow/holdfast/internal/storage/faultfs"
)

func TestDamagedDataIsSetAsideWithinTheReserve(t *testing.T) {
	for _, toTheLastByte := range []bool{false, true} {
		d, disk := newThreeGroups(t), faultfs.New()
		disk.SetCapacity(d.Dir, smallDiskBytes)
		d.FS = disk
		s, _ := open(t, d.Options)
		fillBlobs(t, s.Group(0), 10, func(int) bool { return s.Full() })
		s.Group(1).condemn(ErrDamaged)
		if toTheLastByte {
			disk.SetCapacity(d.Dir, 1)
			time.AfterFunc(3*retryPause, func() { disk.SetCapacity(d.Dir, smallDiskBytes) })
		}
		check(t, s.Group(1).SetAside())
		kept := must(OpenGivenUp(files(d.Options, "damaged-group-1-*")[0]))
		if len(kept.Later) != 10 {
			t.Errorf("the copy has %d of the 10 later entries", len(kept.Later))
		}
		check(t, errors.Join(kept.Close(), s.Close()))
	}
}
