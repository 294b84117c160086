# X31. `restore-groups` refuses if the lost group was just being given slots

**State:** open.

**How it showed.** [Restoring one group](../restoring-one-group.md) notes it. It was not run on real processes.

**Cause.** A source that has released slots waits for its target for ever.

**What was tried.** Nothing was tried.

**Left to try.** The source still has those slots' data, and could send it to the new group. That needs a new step of a move.

**Test.** None. `TestNoGroupIsGivenUpWhileALivingOneMayWaitForIt` demands the refusal.
