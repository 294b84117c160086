# H1150. A rewind lacks writes, and holds half of an `MSET`, after a group came and went

**State:** fixed.

**Found by** a tester, which was a model.

**How it showed.** While the follower was stopped, a new group got a slot, took part in one `MSET`, and was removed. A rewind to a later time said "done", and lacked 100 acknowledged writes of another key.

**Cause.** The cut read the end of a group that it did not replay as 0, and so ended the other log before the step that named it. Nothing checked the result.

**Fix.** A window's times end at the first release of slots to a group that it lacks. Without such a release, a step that names that group has its cause, since the slots are back in the floor.
Every cut must also keep each entry that was surely made by its time. See [the judge](../history.md#one-judge).

**Rejected.** Taking the step's need as met would give a slot's state from before or after its visit, for a time during it.

**Cost.** The times from that release to the follower's return are refused, though those after the slot came back could be proved with more work.

**Test.** `TestTheJudgeListsOnlyWhatTheLogsProve` and `TestACutHoldsNoStepWithoutItsCauses` in `internal/admin/history`, and `TestEveryListedTimeRewindsToTheRecordAndNoOtherDoes` in `internal/sim`.
