# O10. Two runs of `add` give one zone three of five votes

**State:** fixed.

**How it showed.** Two ran at once, or one after another was interrupted. Both said "done", and the loss of one zone then stopped a group.

**Cause.** With the other's new voter in it, the group had six, and the plan used the limit for a zone of such a group.

**Fix.** `add` waits while a group has an extra voter that is not its own. That is the last in the list, which is in order of promotion.

**Cost.** After an `add` was interrupted, another waits until the first is run again or undone, and says so.

**Test.** `TestTwoAddsKeepTheZoneRule` interleaves the two in 20 ways, and `TestAnAddWaitsForOneThatWasInterrupted` stages the other case. Both are in `admin/operate`.

**Review.** A model that did not write the fix read it, wrote the test, saw that fail without the fix, and ran the first reproduction again on real processes.
