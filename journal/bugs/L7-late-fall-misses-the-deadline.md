# L7. A leader that falls late makes a write miss its deadline

**State:** open.

**How it showed.** In one of 10,000 simulated schedules at `f3c4fdb`, a write was lost on a gray link to a leader outside the majority. That leader
fell a second later, and the write ended as `UNKNOWN`. The [independent check](../../docs/promises.md) showed it on real processes at `d83d34c`, on links of up to 250 ms.

**Cause.** On links of 290 ms a failover takes 2.7 to 2.8 s of the 3 s that a write has. Any time that the write has spent on a leader that half works
comes on top.

**Fix.** None has been tried. [The journal on late falls](../late-falls.md) has the earlier work on the time that a failover takes.

**Cost.** None yet.

**Test.** `go test ./internal/sim -v -run FallsLate` is marked as expected to fail, and shows the bug. It stages the fall directly, and 10 of 10 seeds
show it.

**Review.** There is no fix to review.
