package storage

import (
	"errors"
	"os"
	"testing"

	"github.com/tarrow/holdfast/internal/replica"
)

// proveOnce opens a directory, saves that a leader has proved its first replica, and closes it.
func proveOnce(t *testing.T, o Options) {
	s, _ := open(t, o)
	check(t, errors.Join(s.Append([]replica.Write{{VoteState: replica.VoteState{Term: 2}}}), s.Close()))
}

func TestABlankRunShowsNoLossAndHidesNone(t *testing.T) {
	for name, test := range map[string]struct{ oldCopy, proved bool }{
		"the right disk":               {},
		"an old copy":                  {oldCopy: true},
		"the right disk after a proof": {proved: true},
	} {
		t.Run(name, func(t *testing.T) {
			o := used(t)
			putBack := copyDir(t, o.Dir)
			if test.oldCopy {
				serveOnce(t, o)
			}
			check(t, os.RemoveAll(o.Dir))
			serveOnce(t, o)
			serveOnce(t, o) // which takes an entry, as from a leader that can commit nothing
			if test.proved {
				proveOnce(t, o)
			}
			putBack()
			found := inspect(t, o)
			expectSuspect(t, found, true)
			if old := len(found.Old) > 0; old != (test.oldCopy || test.proved) {
				t.Errorf("the replicas that are known to be old are %v, with the doubt %q", found.Old, found.Doubt)
			}
		})
	}
}
