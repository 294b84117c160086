package storage

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/tarrow/holdfast/internal/storage/datadir"
)

var waysToClaim = map[string]func(Options) error{
	"init": func(o Options) error { return Init(o, nil) },
	"serve": func(o Options) error {
		s, _, err := Open(o)
		if err != nil {
			return err
		}
		return s.Close()
	},
}

func TestADirectoryOfOtherFilesIsRefusedAndLeftAlone(t *testing.T) {
	for way, claim := range waysToClaim {
		for _, folder := range []string{datadir.StagingDir, datadir.ArchiveDir, datadir.LogDir, "photos"} {
			o := newOptions(t)
			theirs := filepath.Join(o.Dir, folder, "orders.csv")
			check(t, os.MkdirAll(filepath.Dir(theirs), 0o700))
			check(t, os.WriteFile(theirs, nil, 0o600))
			if err := claim(o); err == nil || !strings.Contains(err.Error(), "check --data") {
				t.Errorf("%s beside %s gave %v", way, folder, err)
			}
			if _, err := os.Stat(theirs); err != nil || len(must(os.ReadDir(o.Dir))) != 1 {
				t.Errorf("%s beside %s changed the directory (error: %v)", way, folder, err)
			}
		}
	}
}

func TestAFreshVolumeCountsAsEmpty(t *testing.T) {
	for _, claim := range waysToClaim {
		o := newOptions(t)
		for _, folder := range []string{"lost+found", ".snapshot", datadir.GivenUpPrefix + "0-1"} {
			check(t, os.MkdirAll(filepath.Join(o.Dir, folder), 0o700))
		}
		check(t, claim(o))
	}
}
