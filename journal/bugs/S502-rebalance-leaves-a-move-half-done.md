# S502. `rebalance`, run again after the peak, leaves a group half way through moving a replica

**State:** fixed.

**Found by** a model tester, on real processes. The release has it too.

**How it showed.** `rebalance --apply` was interrupted as it moved a replica of a hot group, and was run again once the load had gone. It said "done", and the group kept a voter too many. A voter that then died was not healed.

**Cause.** A plan finished such a move only if it still wanted it.

**Fix.** A plan undoes every other move of a replica, by removing the member that is joining. Nothing records whose move it is, so two rules protect those of others. A group whose voters are too few, down, drained or retired gets only a note.
And the member is removed only once it has been ready for its next step for five seconds, in which a running command would have taken that. `doctor` now names `rebalance` too.

A tester found a fault in the first form, which waited for a copy to end: beside a learner that could take no snapshot it waited for ever. A learner that has yet to catch up now gets only a note, which names `drain`.
So does a group whose other voters are too many, or would crowd one zone. `TestAMoveIsNotUndoneWhileItCopiesOrIfAZoneWouldBeCrowded` covers those, and the tester's script passes.

**Cost.** Five seconds for each such group. A run during the copy must be repeated after it. The half-done move of an interrupted `add` is undone as well, and running that again copies the group anew.

**Test.** `TestOnlyAnIdleMoveOfASoundGroupIsUndone` in `internal/admin/operate` ran 30 times under the race detector, on a fake clock.
Without the new step of the plan, `TestAMoveOfAReplicaThatIsNoLongerWantedIsUndone` failed with `the plan undoes [], and notes []`. The tester's script passes.

A model reviewer later saw both tests in `internal/admin/operate` fail. Neither compiles without `UndoIdleMove`, so its rules were taken out one at a time.

| Code | Test | It failed with |
| --- | --- | --- |
| Nothing is removed, as before the fix | `TestOnlyAnIdleMoveOfASoundGroupIsUndone` | `a voter: the members are [n0 n1 n2 n3 n4 n5]` |
| No wait of five seconds | The same | `a learner that has died: the first tasks are [{Group:0 Step:group 0: remove n5` |
| Another command's step is not noticed | The same | `another command goes on: the members are [n0 n1 n2 n3 n4]` |
| No obstacle counts | The same | `a voter dies: the members are [n0 n1 n2 n3 n4]` |
| The first form, with its rule under the new name | `TestAMoveIsNotUndoneWhileItCopiesOrIfAZoneWouldBeCrowded` | `Wait:copying its data to n5 Begun:true Copying:true` and `the only voter of a zone would be removed` |
