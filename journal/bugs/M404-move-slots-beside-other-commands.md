# M404. `move-slots` does not end beside another command

**State:** fixed.

**Found by** a model tester, on real processes.

**How it showed.** Two commands sent the same slots to different groups, and each took back what the other had moved, about once a second for as long as both ran. A command whose target was removed waited 90 s for it.

**Cause.** The command moved any slot that its target lacked, however often that had left. It took a refusal about its target for one about a source, which may well be removed.

**Fix.** It notes the epoch at which each slot reached the target, and fails if one leaves again. On a refusal it asks the cluster whether the target has been removed, since a node that has yet to hear of a new group refuses too.

A slot that was already leaving the target does not count. At first it did, so a move back after an interrupt failed, as a model tester found. `TestACommandTakesBackASlotThatWasLeavingItsTargetBeforeItBegan` failed with "another command has moved 1 slot away".

**Cost.** Of two such commands, both may fail.

**Test.** `TestACommandStopsOnceAnotherTakesASlotFromItsTarget` in `internal/admin/moves` failed without the fix with "the command would take the slot back", and `TestSlotsAreFoundThoughTheGroupThatHadThemIsGone` with "a move to the group that is gone ended with interrupted". The tester's two scripts no longer show the bug.
