# X33. Three changes of a cluster wait for a party that cannot answer

**State:** open.

**How it showed.** The pages on [moves](../moving-slots.md), [groups](../adding-groups.md) and [healing](../healing.md) note one each. The test stages the first: a move between two healthy groups does not run while a third is down.

**Cause.** A source keeps one move, until its target has dropped the copy. Only a group's own log can prove that it has no slots. Healing gives a learner no deadline.

**What was tried.** Nothing was tried.

**Left to try.** Keep aborted moves in a list beside the open one, and give up on a learner that makes no progress. The second wait is needed for safety, short of the operator's word.

**Test.** `TestAMoveThatWasAbortedBesideADeadTargetBlocksNoOther` in `internal/sim` is expected to fail.
