# C307. `vouch --accept-loss` on a torn, old disk makes it count as current

**State:** fixed.

**Found by** a model tester, on real processes. It came with the fix of [C243](C243-torn-logs-and-a-dead-outsider.md), and was never released.

**How it showed.** One disk was restored from an image whose last write was torn. The command said that its groups would wait for all their voters, but the node at once elected a leader with two that had missed a write.

**Cause.** The flag meant both "this disk is old" and "this disk is current", and a torn tail chose between them.

**Fix.** The second meaning has its own flag, `--torn`. In a group that is two or more voters short, `--accept-loss` still has it, since such a group can go on in no other way. The command now says so, in the place of its usual last line.

**Test.** `TestATornWriteIsAcceptedOnlyInTheChosenGroups` covers the store. The tester's script passes.
