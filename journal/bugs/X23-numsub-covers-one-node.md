# X23. socket.io's `fetchSockets` misses servers at other nodes

**State:** partly fixed. At level 5, socket.io's servers that use ioredis's plain client are counted at every node.

**How it showed.** A model tester listed it from the manual. The adapter waits for as many answers as `PUBSUB NUMSUB` counts subscribers.

**Cause.** That command counts one node's subscribers, as in Redis Cluster. A plain client takes the node for the whole server.

**Fix.** Such a subscriber of a namespace's channel tells the leader of itself once a second. A node adds those of other processes to its own count. A new leader is given 1.3 s to hear from all.

At first every asker got that count. A second tester showed that a cluster client beside a plain one then counted too many. Now only ioredis's plain client gets it. In RESP2 that is judged by its host's subscribers, so the two kinds must not share a host.

A third tester showed that a refusal of the count ended the adapter. It now waits out a fault, as its `PUBLISH` does.

**What remains.** Other subscribers are counted only at their own node. node-redis does not show whether it is a cluster client, which adds up the nodes' counts and would then be wrong instead, as in [K35](K35-dbsize-added-up.md).
A cluster client also asks only its own zone. Nothing was tried for that.

**Cost.** One read a second for each server and namespace. A server whose node dies is counted for 4 s more, so a call that gathers answers then times out. One whose node is cut off for that long is not counted.

**Test.** `TestSocketIOCountsItsServersAtEveryNode` in `internal/sim`. On real nodes, `serverSideEmitWithAck` got no answer of three before the fix and all three after it, with both adapters.
`TestNumSubCountsTheSubscribersOfOtherNodes` is expected to fail.
