# T970. The simulator waits for a removed group to recover

**State:** fixed.

**Found by** the whole simulator at `81865224`, in cases 92 and 101 of `TestScriptsMessagesUnderFaults`.

**Cause.** `ExpectRecovery` began to wait for a group whose removal was under way. The removal then ended as it should, and the check went on waiting for a leader.

**Fix.** The wait also ends once the catalog calls the group removed and no node holds a replica of it.

**Test.** Both cases failed before the fix, and pass with it.
