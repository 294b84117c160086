# X33. Three changes of a cluster wait for a party that cannot answer

**State:** partly fixed.

**How it showed.** The pages on [moves](../moving-slots.md), [groups](../adding-groups.md) and [healing](../healing.md) note one each. The first test staged the first: a move between two healthy groups does not run while a third is down.

**Cause.** A source keeps one move, until its target has dropped the copy. Only a group's own log can prove that it has no slots. Healing gives a learner no deadline.

**Fix.** From level 5, a source that begins a move puts an aborted one on a list, and goes on asking that target to drop its copy. It begins no second move to that same target, which takes a later move beside an open import for a sign that it has lost entries.
Letting the source forget, and the target clean up by itself, would have needed no list. But a source that has gone back to an old log looks the same, and the target's copy may then be the only one.

Healing removes a learner whose disk has been full, or has finished no sync, for `replace_after`, if the zone has another spare. A disk that is only slow is kept, or two slow spares would take turns for ever.

An empty group that has no majority is not removed, since only its log can say that it has adopted no slot. The other groups' records cannot, because a move to it may be released at any moment. `restore-groups` gives it up on the operator's word, and `remove-group` now says so.

**What is left.** A spare whose disk reports no trouble, and that never catches up, stays a learner until it is drained. The leader would have to tell a transfer that is slow from one that starts again for ever.

**Cost.** A group with such a list cannot be removed until those targets answer, or are given up.

**Test.** `TestAMoveThatWasAbortedBesideADeadTargetBlocksNoOther` in `internal/sim` was expected to fail, with "a move between two healthy groups did not run". It now also demands that the next leader ends the aborted move.
`TestSlotsMoveElsewhereWhileTheTargetOfAnAbortedMoveIsDown` does the same on real processes. `TestHealingGivesUpASpareWhoseDiskTakesNothing` in `internal/core` failed without the fix with "the voters should be [1 2 4 5 9]". The simulated tests are deterministic.
`TestHealingGivesUpASpareThatGetsNoSnapshot` is expected to fail.
