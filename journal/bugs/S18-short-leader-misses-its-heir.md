# S18. A leader that is short of data stays, although another voter could commit

**State:** open.

**How it showed.** A review of `12eb497` staged it in the simulator. With the relay off, one voter of five waited for a snapshot, and the leader was cut off from two others. A follower that
reached enough voters with data was itself cut off from one of those two. The leader stayed, and writes got `TRYAGAIN` until the snapshot was in. Of 400 generated cases with stalled snapshots
and cut links, 17 took no writes although some voter with data reached a majority with data. The relay was off in all 17.

**Cause.** A follower offers to take over only if it sees that its leader is short of data, and it judges by the last word of voters that it no longer hears (`reachesData` in `guard/nodata.go`).
That is the cause in the test. In some of the 17 the only better voter cannot reach the leader at all, and so can offer nothing. The wait itself is a cost of the fix for [S1](S1-replicas-without-data-count.md).

**Fix.** Leaving out the voters that a follower does not hear cured the test, but made 20 of the 400 wait, and was not kept. What is left to try is that a follower says whether it reaches a majority with data
whenever any voter has none, since the leader checks for itself that it is short.

**Cost.** None, since nothing was changed.

**Test.** `go test ./internal/core -v -run HeirMissesAVoter` is marked as expected to fail, and shows the bug.

**Review.** There is no fix to review.
