# S18. A leader that is short of data stays, although another voter could commit

**State:** fixed.

**How it showed.** A review of `12eb497` staged it in the simulator. With the relay off, one voter of five waited for a snapshot, and the leader was cut off from two others. A follower that
reached enough voters with data was itself cut off from one of those two. The leader stayed, and writes got `TRYAGAIN` until the snapshot was in. Of 400 generated cases with stalled snapshots
and cut links, 17 took no writes although some voter with data reached a majority with data. The relay was off in all 17.

**Cause.** A follower offers to take over only if it sees that its leader is short of data, and it judges by the last word of voters that it no longer hears (`guard/nodata.go`).
That is the cause in the test. In some of the 17 the only better voter cannot reach the leader at all, and so can offer nothing. The wait itself is a cost of the fix for [S1](S1-replicas-without-data-count.md).

**Fix.** A follower no longer judges its leader. The leader says that it cannot commit, and a follower answers whether it could (`eecc822`). Both use the flag that the follower's offer used before, which released programs ignore.
With five voters and links that are cut both ways, some voter that could commit is always in contact with the leader, if there is one at all.

**Cost.** The offer takes one more round trip.

**Test.** `go test ./internal/core -run HeirMissesAVoter` is the first reproduction. It showed the bug before the fix, and passes with it. Of the 400 generated cases with voters that have no data in `TestALeaderThatCannotCommitGivesWay` (`internal/sim`),
5 took no writes before the fix and none after it. In none does the lead go on moving.

**Review, by a model.** A reviewer read the fix, and checked in the source of `f3c4fdb` that it neither sets nor reads the flag. No new case was staged.
