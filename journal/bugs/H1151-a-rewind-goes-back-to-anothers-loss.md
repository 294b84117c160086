# H1151. After one group's accepted loss, a rewind drops what a healthy group wrote in the outage

**State:** partly fixed.

**Found by** a tester, which was a model.

**How it showed.** A group lost its last moments, which held an `MSET` across groups and which the follower had not fetched. A rewind into the outage said "done", and lacked all 100 writes of the healthy group.

**Cause.** The stricken group's log went on from where the history had it, so nothing marked the loss. The cut then ended the healthy log before the step whose cause was lost.

**Fix.** A leader that was elected on a loss says so in its marks, and the follower makes a hole. The judge also refuses any window in which a step's cause is missing from the ceiling, or is dated after the step. That covers histories of 0.5.0.
From level 7 on the group also logs a leap of its versions, and the judge refuses a window that has one.

**Rejected.** A hole at every restart of a majority would need no word from the leader, but would take each power cut out of the history, and copy every group again.

**What is left.** Below level 7, only that leader's process knows of the loss. If the follower never hears from it, and the lost entries had no step that another group acted on, a rewind into the outage lacks just the writes whose loss was accepted.

**Test.** `TestALogThatBreaksOffLeavesAHole` and `TestTheJudgeListsOnlyWhatTheLogsProve` in `internal/admin/history`, and `TestEveryListedTimeRewindsToTheRecordAndNoOtherDoes` in `internal/sim`.
What is left has no test. It is known from the code, and has not been staged.
