# C301. A forgotten node leaves no copy of a group that was given up

**State:** fixed.

**Found by** a model tester, on real processes.

**How it showed.** As in [C300](C300-forgotten-nodes-serve-for-ever.md), but the nodes did hear the news. They exited without making `given-up-group-*`, and refused to start again, so `salvage` had nothing to read.

**Cause.** One register says both things, and the exit came first.

**Fix.** Whenever `serve` ends on a forgotten node, it first sets aside the replicas of removed groups (`node.WindUp`). So a start also mends a directory that the bug has left behind.

**Test.** `TestANodeThatWasGivenUpAndForgottenStopsAndLeavesACopy`. The tester's script passes.
