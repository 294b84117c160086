# X16. A replica whose data has gone wrong answers until it is next compared

**State:** open.

**How it showed.** The guarantees admit it. In the simulator a leader applies a write that is not in the log. Five seconds later it still serves that value, since its group is idle. After the next write it stops.

**Cause.** One replica answers each request, and hashes are taken only at entries. [S8](S8-flipped-bit-in-memory-is-served.md) and [S21](S21-spoilt-clock-refuses-applied-writes.md) share the first cause.

**What was tried.** Nothing was tried.

**Left to try.** A leader could log an empty entry a second after its last write, which would bound the wait of an idle group. A comparison that is overdue could raise an alarm. Only running each request on two replicas would close the rest.

**Test.** `TestAWrongReplicaOfAnIdleGroupStopsAnswering` in `internal/core` is expected to fail.
