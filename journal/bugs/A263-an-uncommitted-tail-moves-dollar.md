# A263. `XREAD ... $` misses an entry that takes the index of one that was never committed

**State:** fixed. It was a gap in the fix of [A220](A220-dollar-misses-entries.md).

**How it showed.** A model tester cut a busy leader from its followers, but not from the reader's node. In 3 cuts of 12, an `XADD` that was sent 250 ms after the `XREAD` was acknowledged, and the reader got a null.

**Cause.** The bound was the highest index in a majority's logs. The old leader's uncommitted entries counted, and the new leader used their indexes again.

**Fix.** Bounds and additions are ordered by term and then by index, as logs are in an election. A committed entry is still at or before the end of any log that has it.

**Limits.** A replica that has just started, or taken a snapshot, does not know the term of the last entry before that. It takes a bound of exactly that index for that entry.

**Cost.** A voter's answer has one more number, and an addition takes 48 bytes in place of 40.

**Test.** `TestDollarIsNotMovedByEntriesThatWereNeverCommitted` in `internal/sim` failed before the fix.
