# C303. One new node confirms a wrong cluster file while the others are silent

**State:** fixed.

**Found by** a model tester, on real processes.

**How it showed.** As in [V3](V3-commands-go-by-a-wrong-file.md), with the real nodes out of the operator's reach for the command's first second. The backup lacked keys.

**Cause.** A node without a cluster ID counted unless another contradicted it, so silence still passed for agreement.

**Fix.** Such a node counts only if it holds data. A directory with data refuses any file but its own cluster's.

**Cost.** One more request to each such node.

**Test.** `TestANodeWithNoClusterIDDoesNotOutvoteOneThatHasIt`. The tester's script passes.
