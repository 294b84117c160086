# X23. socket.io's `fetchSockets` misses servers at other nodes

**State:** open.

**How it showed.** A model tester listed it from the manual. The adapter waits for as many answers as `PUBSUB NUMSUB` counts subscribers.

**Cause.** That command counts one node's subscribers, as in Redis Cluster. A plain client takes the node for the whole server.

**Fix.** None was tried. A whole count needs the leader to know of every subscriber, and it only sees the looks that nodes share among theirs. A cluster client that adds up the nodes' counts would then be wrong instead, as in [K35](K35-dbsize-added-up.md).

**Cost.** None.

**Test.** `TestNumSubCountsTheSubscribersOfOtherNodes` in `internal/sim` is expected to fail.
