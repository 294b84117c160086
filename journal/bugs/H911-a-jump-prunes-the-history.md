# H911. A jump of the clocks prunes a history

**State:** never released.

**Found by** the outside check, on real processes. The machines booted eight days ahead for 17 s, and the follower deleted all that came before its last copy.

**Cause.** The retention was counted back from the groups' date alone.

**Fix.** The follower also keeps as many segments as the retention has seconds. That trusts no wall clock. The follower's own was rejected as a witness, since a fault of the time service reaches it too.

**Test.** `TestAJumpOfTheClocksPrunesNothing` in `internal/admin/history`. It fails with the rule removed.
