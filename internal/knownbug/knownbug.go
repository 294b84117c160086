// Package knownbug marks a test as expected to fail, because it shows a bug that is still open.
//
// A mark covers one symptom and nothing else. The test stages the bug, and fails in the usual way
// if the staging or any other check goes wrong. It hands only the bug's own symptom to [Expect].
//
// Each ID has a file in journal/bugs and a row in docs/known-issues.md, which test/layout checks.
package knownbug

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"testing"
)

// Expect demands that the open bug with the given ID showed. The symptom says how it did. If it is
// nil the test fails, since either the bug is fixed or the test no longer stages it.
//
// With HOLDFAST_STRICT=1 it is the symptom that fails the test, which helps while working on the fix.
func Expect(t testing.TB, id string, symptom error) {
	t.Helper()
	if symptom == nil && !strict() {
		t.Errorf("bug %s did not show; remove its mark if it is fixed, and stage it again if not", id)
		return
	}
	Allow(t, id, symptom)
}

// Allow is Expect for a bug that shows by chance, in a test that real clocks or processes keep from
// repeating exactly. The test passes either way, and .ci/run lists which it was.
func Allow(t testing.TB, id string, symptom error) {
	t.Helper()
	switch {
	case symptom == nil:
		t.Logf("KNOWN BUG %s did not show", id)
	case strict() || errors.Is(symptom, errWorse):
		t.Errorf("bug %s: %v", id, symptom)
	default:
		t.Logf("KNOWN BUG %s showed, as expected: %v", id, symptom)
	}
}

var errWorse = errors.New("that is worse than the known bug")

// UpTo gives a symptom a ceiling. No mark covers one whose measure is above that.
func UpTo[T cmp.Ordered](ceiling, measure T, symptom error) error {
	if measure > ceiling {
		return fmt.Errorf("%w; %w, whose ceiling is %v", symptom, errWorse, ceiling)
	}
	return symptom
}

func strict() bool { return os.Getenv("HOLDFAST_STRICT") == "1" }
