# S17. In a dispute, a leader that is cut off from one side stays, and refuses writes

**State:** fixed.

**How it showed.** A review of the fix for [S13](S13-wrong-side-leaves-right-behind.md) staged it in the simulator. With the relay off, one replica differed, and its link to the leader was cut.
The group refused every write, although three other voters reached every side. `status` named the side and `holdfast keep`.

**Cause.** It is a cost of that fix, which was kept because the old bug lost writes. A commit waits for every side, but a leader's fitness knows nothing of sides.

**Fix.** A leader that misses a side now asks its followers for relief, as one that is short of data does ([S18](S18-short-leader-misses-its-heir.md)). It hands over to one that may answer, and that reaches every side and a majority with data (`eecc822`).
Both go by one rule, so the new leader has no reason to pass the lead back.

That left a group in which every such voter is also cut off from the leader, and so lacks entries. In a dispute, a voter with no leader now offers relief unasked, and the lead goes first to a follower that hears the offer.
A first draft wanted that follower to be a good leader itself, and failed in one of 400 cases. It need only pass the lead on.

**Cost.** One or two changes of leader, each about a second after the last. A follower that runs `9e828116` passes on no offer.

**Test.** `TestALeaderThatIsCutOffFromASideGivesWay` in `internal/sim` is the first reproduction, and now passes. Of 400 generated disputes with cut links, 124 took no writes before the fix although some voter could have committed, and 13 after it.
`TestALeaderThatCannotCommitGivesWay` runs those cases, and requires the lead to come to rest in all of them. `TestALeaderGivesWayToAVoterThatItCannotReach` used to be expected to fail. The generated cases no longer excuse its form, and all of 2,000 passed.

**Review, by a model.** A reviewer read the fix for a leader that could commit and is moved all the same, and found none. No new case was staged.
The fix had overwritten the file with the test of [R2](R2-slow-follower-starves-healthy.md), which is back (`ade0c25`).
