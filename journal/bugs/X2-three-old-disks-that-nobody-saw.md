# X2. Three old disks that nobody saw further along elect a leader

**State:** no fix is possible.

**How it showed.** The guarantees admit it, and [C2](C2-known-old-disks-elect.md) left it. In the simulator two voters are down, and the other three take a write. Those three return with disks from before it. Four nodes elect nobody, but all five elect a leader without the write.

**Cause.** Every node then holds just what it would if the power had failed before the write. A power cut of all five must need no operator, so the group goes on.

**What was tried.** Nothing was tried, since no node can tell those two runs apart.

**Left to try.** One form has a fix left to try. A witness that has restarted may have forgotten the last minute of what it saw. Storing its record sooner would narrow that, at the cost of more syncs.

**Test.** `TestThreeOldDisksThatNobodySawFurtherAlongElectNobody` in `internal/sim` is expected to fail.
