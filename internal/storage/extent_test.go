package storage

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/tarrow/holdfast/internal/level"
	"github.com/tarrow/holdfast/internal/storage/datadir"
)

func TestTheExtentOutlivesTheLossOfTheDiskOrOfTheSeal(t *testing.T) {
	wipe := func(t *testing.T, o Options) { check(t, os.RemoveAll(o.Dir)) }
	start := func(t *testing.T, o Options) { inspect(t, o) }
	damage := func(t *testing.T, o Options) {
		check(t, os.WriteFile(filepath.Join(o.Dir, datadir.ExtentFile), []byte("5\n00000000\n"), 0o600))
	}
	loseSealAlone := func(t *testing.T, o Options) {
		check(t, os.Remove(filepath.Join(o.SealDir, datadir.SealName(o.directory()))))
	}
	type steps = []func(*testing.T, Options)
	for name, c := range map[string]struct {
		steps steps
		want  int
	}{
		"a reboot":                        {steps{reboot}, 6},
		"an empty disk":                   {steps{wipe}, 6},
		"one and then the other":          {steps{wipe, start, reboot, start, wipe}, 6},
		"both at once":                    {steps{reboot, wipe}, 0},
		"damage":                          {steps{damage}, 6},
		"damage and a reboot":             {steps{damage, reboot}, 0},
		"a copy that has lost its seal":   {steps{loseSealAlone, wipe}, 0},
		"and has been given another seal": {steps{loseSealAlone, wipe, start}, 0},
	} {
		t.Run(name, func(t *testing.T) {
			o := used(t)
			s, _ := open(t, o)
			check(t, errors.Join(s.RaiseLevel(level.Third), s.RaiseExtent(6), s.RaiseExtent(5), s.Close()))
			for _, step := range c.steps {
				step(t, o)
			}
			if got := inspect(t, o).Extent; got != c.want {
				t.Errorf("the extent is %d, want %d", got, c.want)
			}
		})
	}
}

func TestNoExtentIsRecordedBelowTheThirdLevel(t *testing.T) {
	o := used(t)
	check(t, os.RemoveAll(o.Dir))
	s, _ := open(t, o)
	check(t, errors.Join(s.RaiseLevel(level.Second), s.RaiseExtent(6), s.Close()))
	if got := inspect(t, o).Extent; got != 0 {
		t.Errorf("the extent is %d", got)
	}
}
