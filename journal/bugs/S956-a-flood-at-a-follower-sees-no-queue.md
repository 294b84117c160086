# S956. A flood at a follower does not see the queue that it builds

**State:** never released.

**How it showed.** Beside 200 short pipelines, a light user's wait rose for seconds, to 400 ms. The flood's gate at one node saw answers in 10 ms all the while.

**Cause.** A follower answers its clients from its own state machine. If that is quicker than the leader's, its gate lets in more than the leader can apply.
The other nodes' gates then closed in vain, took the delay for a slow disk, and opened wide.

**Fix.** A write that was answered early keeps its place at the gate until the leader's reply has come, and is late if that is. Its client waits no longer than before.

**Left.** A node outside the group cannot tell a watcher's reply from the leader's, and takes the first.

**Test.** `go test ./internal/core -run TestALightUserAtASlowLeaderPassesAFloodAtAFollower`, whose median was 119 ms before.
