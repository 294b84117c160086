# S17. In a dispute, a leader that is cut off from one side stays, and refuses writes

**State:** open.

**How it showed.** A review of the fix for [S13](S13-wrong-side-leaves-right-behind.md) staged it in the simulator. With the relay off, one replica differed, and its link to the leader was cut.
The group refused every write, although three other voters reached every side. `status` named the side and `holdfast keep`.

**Cause.** It is a cost of that fix, which was kept because the old bug lost writes. A commit waits for every side, but a leader's fitness knows nothing of sides.

**Fix.** None was tried. A handover like that of `12eb497`, to a voter that reaches every side, is left to try. Until then `holdfast move-leader` should end the wait, as `holdfast keep` does.

**Cost.** None, since nothing was changed.

**Test.** `TestALeaderThatIsCutOffFromASideGivesWay` in `internal/sim` shows it, and is expected to fail.

**Review.** There is no fix to review.
