# X33. Three changes of a cluster wait for a party that cannot answer

**State:** partly fixed.

**How it showed.** The pages on [moves](../moving-slots.md), [groups](../adding-groups.md) and [healing](../healing.md) note one each. The first test staged the first: a move between two healthy groups does not run while a third is down.

**Cause.** A source keeps one move, until its target has dropped the copy. Only a group's own log can prove that it has no slots. Healing gives a learner no deadline.

**Fix.** From level 5, a source that begins a move puts an aborted one on a list, and goes on asking that target to drop its copy. It begins no second move to that same target, which takes a later move beside an open import for a sign that it has lost entries.
Letting the source forget, and the target clean up by itself, would have needed no list. But a source that has gone back to an old log looks the same, and the target's copy may then be the only one.

Healing removes a learner whose disk has been full, or has finished no sync, for `replace_after`, if the zone has another spare. A disk that is only slow is kept, or two slow spares would take turns for ever.

It also removes a learner that has waited for `replace_after`, and whose last three snapshots have failed, as they do if its disk is too small and yet not full. A transfer that is under way is never cut short, however slow.
Such a spare takes itself for fit, so the leader puts it last in its order. If no other will do, it is tried again.

**What is left.** An empty group that has no majority is not removed, and no fix is possible. Only its log can say that it has adopted no slot. The other groups' records cannot, because a move to it may be released at any moment.
`restore-groups` gives it up on the operator's word, and `remove-group` says so.

**Cost.** A group with such a list cannot be removed until those targets answer, or are given up.

**Test.** `TestAMoveThatWasAbortedBesideADeadTargetBlocksNoOther` in `internal/sim` was expected to fail, with "a move between two healthy groups did not run". It now also demands that the next leader ends the aborted move.
`TestSlotsMoveElsewhereWhileTheTargetOfAnAbortedMoveIsDown` does the same on real processes. `TestHealingGivesUpASpareWhoseDiskTakesNothing` in `internal/core` failed without the fix with "the voters should be [1 2 4 5 9]". The simulated tests are deterministic.
`TestHealingGivesUpASpareThatIsTooSmall` failed without the last fix with "group 0 has the voters [1 2 3 4 5] and the learners [6]", and `TestHealingGivesUpASpareThatGetsNoSnapshot` was expected to fail. Both passed 30 times, and twice under the race detector.
All 400 cases of `TestHealingUnderEveryFault` pass. `TestAnEmptyGroupIsRemovedWithoutItsMajority` in `internal/sim` is expected to fail.

**What a user would see.** An empty group cannot be removed, but by `restore-groups`.

**What it takes, and how often.** The group has no majority. No fix is possible, since only it can say that it has adopted no slot.
