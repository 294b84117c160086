# C302. `restore-groups` never ends over a narrow line

**State:** fixed.

**Found by** a model tester, on real processes.

**How it showed.** Over an operator's line of 1 Mbit/s, the command gave the group up and then failed at its first large value, every time.

**Cause.** A node allowed five seconds to read any request, and the command eight for a step, whatever its size.

**Fix.** Both now limit only the time without progress. The sender cannot see progress through its own buffers, so the node sends it `102 Processing` every second. Smaller parcels would not do, since one value may be megabytes.

**Test.** `TestAStepOfARestoreMayArriveSlowly` in `internal/admin`. The tester's script passes.
