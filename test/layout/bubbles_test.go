package layout

import (
	"io/fs"
	"os"
	"regexp"
	"strings"
	"testing"
)

var bareBubble = regexp.MustCompile(`synctest\.Test\(`)

func TestEveryTestOnTheFakeClockIsSafeUnderTheRaceDetector(t *testing.T) {
	eachTestFile(t, func(name, source string) {
		if bareBubble.MatchString(source) {
			t.Errorf("%s starts a bubble by itself; use bubble.Test", name)
		}
	})
}

func eachTestFile(t *testing.T, visit func(name, source string)) {
	root := os.DirFS("../..")
	err := fs.WalkDir(root, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && name != "." && outsideModule(root, name):
			return fs.SkipDir
		case !strings.HasSuffix(name, "_test.go"):
			return nil
		}
		source, err := fs.ReadFile(root, name)
		visit(name, string(source))
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
}
