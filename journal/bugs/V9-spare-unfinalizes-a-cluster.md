# V9. After a spare joins, `upgrade` calls a finalized cluster half finalized

**State:** fixed.

**How it showed.** A model tester added a spare, and `upgrade` then advised `finalize` again.

**Cause.** It required every directory to be at the level. An empty node's is at level 1 until it gets a replica.

**Fix.** It goes by the groups alone, which `finalize` raises after the directories. That costs nothing.

**Test.** `TestASpareThatJoinedLaterLeavesTheClusterFinalized`. The tester's script passes.
