// Package knownbug marks a test as expected to fail, because it shows a bug that is still open.
//
// A mark covers one symptom and nothing else. The test stages the bug, and fails in the usual way
// if the staging or any other check goes wrong. It hands only the bug's own symptom to [Expect].
//
// Each ID has a file in journal/bugs and a row in docs/known-issues.md, which test/layout checks.
package knownbug

import (
	"os"
	"testing"
)

// Expect records whether the open bug with the given ID showed. The symptom says how it did, and is
// nil if it did not. Neither fails the test, and .ci/run lists both.
//
// With HOLDFAST_STRICT=1 a symptom is an ordinary failure, which helps while working on the fix.
func Expect(t testing.TB, id string, symptom error) {
	t.Helper()
	switch {
	case symptom == nil:
		t.Logf("KNOWN BUG %s did not show; if it is fixed, remove its mark", id)
	case os.Getenv("HOLDFAST_STRICT") == "1":
		t.Errorf("bug %s: %v", id, symptom)
	default:
		t.Logf("KNOWN BUG %s showed, as expected: %v", id, symptom)
	}
}
