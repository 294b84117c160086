package storage

import (
	"errors"
	"os"
	"path/filepath"
	"testing"

	"github.com/tarrow/holdfast/internal/replica"
	"github.com/tarrow/holdfast/internal/storage/osfs"
)

// onAVolume returns a directory that is not in memory, wherever the temporary ones are.
func onAVolume(t *testing.T) string {
	if dir := t.TempDir(); !osfs.InMemory(dir) {
		return dir
	}
	dir := must(filepath.Abs(must(os.MkdirTemp(".", "seals"))))
	t.Cleanup(func() { check(t, os.RemoveAll(dir)) })
	return dir
}

// provedWithALastingSeal returns a directory whose replicas were trusted when it was last served.
func provedWithALastingSeal(t *testing.T) Options {
	o := used(t)
	o.SealDir = onAVolume(t)
	s, found := open(t, o)
	for _, saved := range found.Replicas {
		saved.VoteState.Suspect = false
		check(t, s.Append([]replica.Write{{Group: saved.Group, VoteState: saved.VoteState, Commit: saved.Commit}}))
	}
	if !s.Stats().SealMisplaced {
		t.Error("the store does not say that its seal is on a volume")
	}
	check(t, s.Close())
	return o
}

func TestASealThatWasRestoredWithTheDataDoesNotVouch(t *testing.T) {
	o := provedWithALastingSeal(t)
	putDataBack, putSealBack := copyDir(t, o.Dir), copyDir(t, o.SealDir)
	serveOnce(t, o)
	putDataBack()
	putSealBack()
	expectSuspect(t, inspect(t, o), true)
}

func TestASealOnAVolumeStillShowsAnOldLog(t *testing.T) {
	o := provedWithALastingSeal(t)
	putBack := copyDir(t, o.Dir)
	s, _ := open(t, o)
	check(t, errors.Join(extend(s, 0, 21, 21), s.Close()))
	putBack()
	moved := o
	moved.SealDir = sealDir(t)
	expectRefusal(t, moved, "old copy")
	if found := inspect(t, o); len(found.Old) == 0 {
		t.Errorf("no replica is known to be old; the doubt is %q", found.Doubt)
	}
}

func TestVouchNeedsASealInMemory(t *testing.T) {
	o := provedWithALastingSeal(t)
	expectRefusal(t, o, "is on a volume")
	o.SealDir = filepath.Join(sealDir(t), "yet", "to", "be", "made")
	check(t, Vouch(o))
	expectSuspect(t, inspect(t, o), false)
}
