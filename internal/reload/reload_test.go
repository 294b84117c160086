package reload

import (
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestOnlyWholeAndGoodChangesAreApplied(t *testing.T) {
	path := filepath.Join(t.TempDir(), "secret")
	write := func(text string) {
		if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
			t.Fatal(err)
		}
	}
	var applied []string
	write("first")
	source, err := Load("secret file", func(contents ...[]byte) error {
		if string(contents[0]) == "bad" {
			return errors.New("it is bad")
		}
		applied = append(applied, string(contents[0]))
		return nil
	}, path)
	if err != nil {
		t.Fatal(err)
	}
	var log strings.Builder
	check := func(times int, wantIgnored bool) {
		t.Helper()
		for range times {
			source.check(source.read(), slog.New(slog.NewTextHandler(&log, nil)))
		}
		if (source.Refusal() != "") != wantIgnored {
			t.Errorf("the refusal is %q after %s", source.Refusal(), &log)
		}
	}
	write("sec") // a copy that is under way
	check(1, false)
	write("second")
	check(3, false)
	write("bad")
	check(5, true)
	os.Remove(path)
	check(5, true)
	write("third")
	check(2, false)
	if !slices.Equal(applied, []string{"first", "second", "third"}) || strings.Count(log.String(), "ignoring the changed secret file") != 2 {
		t.Errorf("applied %q, and logged:\n%s", applied, &log)
	}
}

func TestAChangeThatFailedForAnOutsideCauseIsTriedAgain(t *testing.T) {
	path := filepath.Join(t.TempDir(), "file")
	if err := os.WriteFile(path, []byte("sound"), 0o600); err != nil {
		t.Fatal(err)
	}
	failure := errors.New("the disk is full")
	source := Watch("file", func(...[]byte) error { return failure }, path)
	for _, wantIgnored := range []bool{true, false} {
		for range 2 {
			source.check(source.read(), slog.New(slog.DiscardHandler))
		}
		if failure = nil; (source.Refusal() != "") != wantIgnored {
			t.Errorf("the refusal is %q", source.Refusal())
		}
	}
}
