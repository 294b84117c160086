# X16. A replica whose data has gone wrong answers until it is next compared

**State:** open.

**How it showed.** The guarantees admit it. In the simulator a leader applies a write that is not in the log. Five seconds later it still serves that value, since its group is idle. After the next write it stops.

**Cause.** One replica answers each request, and hashes are taken only at entries. [S8](S8-flipped-bit-in-memory-is-served.md) and [S21](S21-spoilt-clock-refuses-applied-writes.md) share the first cause.

**What was tried.** Each replica took one more hash once it had been idle for a second, unless its last entry had one ([the patch](../spikes/hash-when-idle.patch)). That needs no entry, but it was not kept.
The test below still failed, probably because its fault follows an entry that had its hash already. And two tests of `internal/core` then failed, which pass without it: `TestAFollowerWithManyReadsKeepsThemFromAStrainedLeader`,
and `TestALifeCostsNoTimeInAFailover` by 0.1 ms. The extra reports change the simulator's draws, but that was not shown to be the cause.

**Left to try.** Take that hash in any case. A comparison that is overdue could raise an alarm. Only running each request on two replicas would close the rest. A model that reviewed this page found no impossibility shown, so the bug stays open.

**Test.** `TestAWrongReplicaOfAnIdleGroupStopsAnswering` in `internal/core` is expected to fail.
