# T4. The `fuzz` stage can fail with no failing input

**State:** fixed.

**How it showed.** One of 500 short runs of `FuzzReader` failed with the bare line `context deadline exceeded`, and left no input. With 14 targets that would be about 3% of CI's runs, by an estimate that rests on that one event.

**Cause.** The `go` command is at fault. As `-fuzztime` runs out, Go 1.26.8 compares its deadline's error with that of a child context, which may not be set yet, and then reports it as the test's failure.

**Fix.** `.ci/run` passes over that one line, and fails the stage if any target has left an input in `testdata` (`5c188ea`). Each target keeps its 15 s.

**Cost.** A target's output is shown when it ends, and not while it runs.

**Test.** `.ci/run fuzz`. No test in the repository stages the race, and the 500 runs were not repeated.

**Review.** A second model ran the stage with a stand-in for `go`. The bare line passes. The same words from a test, a failed build, and an input that is left behind each fail it.
