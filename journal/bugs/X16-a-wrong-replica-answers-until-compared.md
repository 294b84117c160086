# X16. A replica whose data has gone wrong answers until it is next compared

**State:** partly fixed.

**How it showed.** The guarantees admit it. In the simulator a leader applies a write that is not in the log. Five seconds later it still serves that value, since its group is idle. After the next write it stops.

**Cause.** One replica answers each request, and hashes are taken only at entries. [S8](S8-flipped-bit-in-memory-is-served.md) and [S21](S21-spoilt-clock-refuses-applied-writes.md) share the first cause.

**Fix.** From level 5, a replica takes one more hash a second after its last entry, unless that entry had one (`hashIfIdle`). It needs no entry. So a wrong write is noticed within about a second, in an idle group too.

Four earlier forms went wrong.

- [The first](../spikes/hash-when-idle.patch) was given up because its test failed. That test staged its fault after an entry's hash, where no real one falls. It now follows an entry that has none.
- The second took the hash in any case. A second sum for one index was then compared with the peers' first, and four scripts of disputes had a needless election.
- The third also took one after entries that change no data, as at every start, and went by the applied index. That index runs ahead of the data just after a snapshot, which by reading could have opened a false dispute.
- The fourth also took one on a follower that lagged behind a full line. Those useless reports shifted the draws of L46's test, which then failed 33.5% of its requests against a ceiling of 30%.
  That ceiling lies within the test's usual range. It is unchanged, and no idle hash falls in its run now.

`TestAFollowerWithManyReadsKeepsThemFromAStrainedLeader` failed under those, by the change of draws alone: without any of them it fails 9 of 20 other seeds, as its overloaded leader sheds a read. It is unchanged.
`TestATTLCostsNoTimeInAFailover` [was changed](../test-changes.md#clocks-and-an-evicting-source).

**The attempt at the rest failed.** What is left is the second before a hash, a value that goes wrong later, and a fault that spoils only reads. Only running each request on several replicas closes those, and
[S21](S21-spoilt-clock-refuses-applied-writes.md) has that patch and why it was not kept. More frequent comparisons, or an alarm for an overdue one, would prevent no first wrong answer. So no fix is left to try.

**Cost.** One report to each other member, each time that a group falls idle.

**Test.** Without the fix, `TestAWrongReplicaOfAnIdleGroupStopsAnswering` in `internal/core` failed with `n1 answered ["GET" "fare"] with "$5\r\nwrong\r\n"`. It is simulated, and was not staged on real processes.
`TestAWrongReplicaGivesNoAnswerBeforeItIsCompared` shows what is left, and is expected to fail.

**What a user would see.** A read gives a wrong value.

**What it takes, and how often.** A faulty release or processor spoils one replica. A wrong write is noticed after about a second, or before `finalize` at the next write after that. A value that goes wrong later lasts until the daily comparison, and may be copied to a replica that is being rebuilt. A fault that spoils only reads is never noticed.
