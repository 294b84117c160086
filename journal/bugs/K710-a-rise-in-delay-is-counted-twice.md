# K710. After a rise in delay, a TTL ends later than it need

**State:** fixed.

**Found by** the promise check, in `failover-single-relay`: a key was there 1.002 s late, where 1 s is allowed. That schedule had failed once before, and we had blamed a stall of the machine without tracing it.

**Cause.** A leader's confirmed count stays one round trip behind its own, since a peer's heartbeat may have been on its way for that long. When the delay rose, the peer's reading fell behind by the rise, and the round trip was then taken off that. So the lag was one and a half round trips, and a failover costs the lag twice.

**Fix.** What the reading is already behind counts as part of that round trip. The count still never runs faster than a majority's readings.

| Simulated, on links that rose to a round trip of 500 ms | Before | With the fix | Links that were always slow |
| --- | --- | --- | --- |
| Lateness | 726 ms | 486 ms | 500 ms |
| With a failover | 1,723 ms | 1,243 ms | 1,250 ms |

**What it gave up,** until [K900](K900-a-fall-in-delay-confirms-a-fast-leader.md) took it back. If both of the leader's clocks gain, and the delay towards it falls during the TTL, the key can go early by the lesser of the two. That was already so when the round trip fell, and is now so too if the way back slows by as much.

In three real runs of each failover schedule with the fix, no key was over 460 ms late by the promise check's measure.

**Why it waited.** Counts are written into entries, so the fix changed the size of packets, and with it the course of every simulated case. Two that have no TTL then ended writes in doubt on a full line. That was [L801](L801-shed-writes-are-sent-too-late.md).

**Rejected.** Keeping the largest flight that a peer has ever had would close that gap, but each spike of delay would then cost long TTLs some time for good. Allowing the check more time would have hidden a false sentence in the manual.

**Test.** `go test ./internal/core -run TestARiseInDelayMakesNoTTL`. It fails without the fix.
