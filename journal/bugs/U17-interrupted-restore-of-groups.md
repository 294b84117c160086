# U17. An interrupted `restore-groups` could not be run again

**State:** fixed. It was never released.

**How it showed.** An outside tester, a model, killed the command while it added its new group. Every later run said to wait for that group, and no wait ended it.

**Cause.** The command refused to start beside a group that was still being added, even its own.

**Fix.** It first finishes such groups, as `add-groups` does. An empty one then takes the lost slots.

**Test.** `TestLostGroupsAreRestoredWhileTheOthersServe` leaves such a group before it restores.
