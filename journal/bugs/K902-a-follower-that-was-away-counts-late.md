# K902. A follower that was cut off, and is then elected, makes TTLs late

**State:** fixed. It was never released.

**How it showed.** On real processes, a lock ended 280 and 375 ms late on quick links, after a node had caught up and was made leader. Staged with a cut of 3 s, it ended 2 s late. The manual allows a failover one and a half round trips.

**Cause.** A replica counts from when the last dated entry reached it. An idle group logs one every 5 s, and sooner only after a member's restart.

**Fix.** The leader also logs its count when a member is back in good contact, and the last entry was made over an election timeout before that.
Without that second condition busy groups logged needless entries, and the test of L4 then went over its ceiling of 5%.

**What is left.** If the leader dies before that, or the member is still catching up when the entry is made, TTLs are late by however late the last entry reached it.

**Test.** `TestAFollowerThatWasCutOffIsGivenAnEntryToCountFrom` in `internal/core` failed before the fix, and catches its mutant.
