# T1. Tests that flip bits in memory race the scrub's flush

**State:** fixed.

**How it showed.** Under the race detector, `TestCompareShowsWhatFaultyMemoryHasChanged` failed now and then: the report named one of the two values that the test had spoilt. Three more tests had the same weakness.

**Cause.** The test was at fault, and `compare` was right. A node flushes its write buffers in its scrub's second pass, 10 s after it starts. A value that has been flushed is no longer read from
memory, but the test still found dead copies of it there, and took its fault for staged. Under the detector each scan of memory took up to 10 s, so the flush could fall between two faults.

**Fix.** The tests wait for that flush before they write, and one that needs a flush after its fault brings it about. The two scanners of memory are now one, with one small buffer (`4707e27`). No check changed.

**Cost.** Three tests take 10 s longer. A fault must still be staged within 30 s of the first write, when the first sweep of request IDs flushes again.

**Test.** `go test ./test/operations -run 'CompareShows|AWrongLeaderIsFound|AFlippedBitAndTwo'`. The first reproduction, which waits 10 s between the two faults, was run again: the old test fails, and the new one passes.

**Review.** A second model found it as strict. Each of the three tests failed for a defect that was planted in the product; see [the changes to tests](../test-changes.md#tests-that-failed-with-no-fault-in-the-system).
