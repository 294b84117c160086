# K85. A leader that fails by degrees costs a write

**State:** open.

**How it showed.** The guarantees admitted it, for one gray graph in 60,000. A write to a connected majority ends as `UNKNOWN` while the links of a
leader outside that majority get worse.

**Cause.** As in [L7](L7-late-fall-misses-the-deadline.md), a failover on the slowest links leaves no time to spare. This leader keeps its support for
as long as some heartbeats pass, which is longer than it can commit in time.

**Fix.** None has been tried since those in [the journal on late falls](../late-falls.md).

**Cost.** None yet.

**Test.** `go test ./internal/sim -v -run FailsByDegrees` is marked as expected to fail, and shows the bug. The leader's links lose a tenth more every
250 ms, and 7 of 10 seeds show it.

**Review.** There is no fix to review.
