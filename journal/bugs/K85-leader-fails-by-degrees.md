# K85. A leader that fails by degrees costs a write

**State:** partly fixed.

**How it showed.** The guarantees admitted it, for one gray graph in 60,000. A write to a connected majority ends as `UNKNOWN` while the links of a
leader outside that majority get worse.

**Cause.** As in [L7](L7-late-fall-misses-the-deadline.md), a failover on the slowest links leaves no time to spare. This leader keeps its support for
as long as some heartbeats pass, which is longer than it can commit in time.

**Fix.** Followers now [desert such a leader](../deserting.md), so fewer writes fail. But they do so only once its heartbeats are late, at a loss of about
80%, and a write can be stuck from 30% on. That page lists the earlier signs that were tried.

**Test.** `go test ./internal/sim -v -run FailsByDegrees` is marked as expected to fail, and shows the bug. The leader's links lose a tenth more every
250 ms, and about half of the seeds show it.

**Review.** Nobody else has tried to break the fix.

**What a user would see.** A write to a connected majority ends as `UNKNOWN`.

**What it takes, and how often.** Links are near 300 ms, and the leader's own links degrade over seconds. Half of such falls cost a write or two.
