package backup

import (
	"errors"
	"os"
	"path/filepath"
	"testing"
)

func TestABackupMayGoToTheRootOfAFreshVolume(t *testing.T) {
	dir := t.TempDir()
	if err := errors.Join(os.Mkdir(filepath.Join(dir, "lost+found"), 0o700), checkEmpty(dir), claim(dir)); err != nil {
		t.Fatal(err)
	}
	if claim(dir) == nil {
		t.Error("a second backup was let in")
	}
}
