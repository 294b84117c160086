# S502. `rebalance`, run again after the peak, leaves a group half way through moving a replica

**State:** fixed.

**Found by** a model tester, on real processes. The release has it too.

**How it showed.** `rebalance --apply` was interrupted as it moved a replica of a hot group, and was run again once the load had gone. It said "done", and the group kept a voter too many. A voter that then died was not healed.

**Cause.** A plan finished such a move only if it still wanted it.

**Fix.** A plan undoes every other move of a replica, by removing the member that is joining. Nothing records whose move it is, so two rules protect those of others. A group whose voters are too few, down, drained or retired gets only a note.
And the member is removed only once it has been ready for its next step for five seconds, in which a running command would have taken that. `doctor` now names `rebalance` too.

A tester found a fault in the first form, which waited for a copy to end: beside a learner that could take no snapshot it waited for ever. A learner that has yet to catch up now gets only a note, which names `drain`.
So does a group whose other voters are too many, or would crowd one zone. `TestAMoveIsNotUndoneWhileItCopiesOrIfAZoneWouldBeCrowded` covers those, and the tester's script passes. That test was not run against the first form.

**Cost.** Five seconds for each such group. A run during the copy must be repeated after it. The half-done move of an interrupted `add` is undone as well, and running that again copies the group anew.

**Test.** `TestOnlyAnIdleMoveOfASoundGroupIsUndone` in `internal/admin/operate` ran 30 times under the race detector, on a fake clock. It tests new code, and so has not been seen to fail without it.
Without the new step of the plan, `TestAMoveOfAReplicaThatIsNoLongerWantedIsUndone` failed with `the plan undoes [], and notes []`. The tester's script passes.
