// Package bubble runs a test on the fake clock of testing/synctest, in a way that the race detector survives.
//
// Go runs all of a bubble's timers in one context of the detector. A timer that is already due runs on whichever
// goroutine sets or polls it, so two threads can use that context at once, and the process then dies.
// On one processor they cannot. The detector still finds races there, since it goes by order and not by time.
//
// The package imports nothing of Holdfast's.
package bubble

import (
	"runtime"
	"runtime/debug"
	"slices"
	"testing"
	"testing/synctest"
)

// Test takes the place of synctest.Test. It must not be called from a parallel test.
func Test(t *testing.T, test func(*testing.T)) {
	t.Helper()
	if build, _ := debug.ReadBuildInfo(); slices.Contains(build.Settings, debug.BuildSetting{Key: "-race", Value: "true"}) {
		t.Setenv("GOMAXPROCS", "1") // which panics in a parallel test, whose neighbours would be starved
		defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	}
	synctest.Test(t, test)
}
