# T2. A test's flipped bit can be lost in a compaction

**State:** fixed.

**How it showed.** `TestThreeFlippedBitsAndABackupStopNothing` failed once under the race detector, because a node never counted the damage that the test had made. Every value that it read was right.

**Cause.** The test was at fault. It flipped a bit in a table just after its load, while compactions could be running. One that has read the block already replaces the damaged table with a sound one.
Of 24 flips that were aimed at a compaction, one was lost in that way. That the first failure had this cause is an inference. The test of the scrub had the same race.

**Fix.** Both tests wait for the scrub's flush, and then until no table has changed for a second (`c9e3ebf`). No check changed.

**Cost.** Each takes up to 12 s longer.

**Test.** `go test ./test/operations -run 'ThreeFlippedBits|TheScrubFinds'`. They passed five runs of five under the detector, which is too few to prove a cure for so rare a failure. The aimed flips were not repeated.

**Review.** A second model found it as strict. Both tests fail when a damaged table condemns no data.
