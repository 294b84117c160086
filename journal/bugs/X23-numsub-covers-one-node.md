# X23. socket.io's `fetchSockets` misses servers at other nodes

**State:** partly fixed. At level 5 cluster clients count every server. So do ioredis's plain client, node-redis's if its host has one server, and any client in a zone of one node. For the rest, no fix is possible.

**How it showed.** A model tester listed it from the manual. The adapter waits for as many answers as `PUBSUB NUMSUB` counts subscribers.

**Cause.** That command counts one node's subscribers, as in Redis Cluster. A plain client takes the node for the whole server.

**Fix.** Such a subscriber of a namespace's channel tells the leader of itself once a second. A node adds those of other processes to its own count. A new leader is given 1.3 s to hear from all.

At first every asker got that count. A second tester showed that a cluster client beside a plain one then counted too many. Now only ioredis's plain client gets it. In RESP2 that is judged by its host's subscribers, so the two kinds must not share a host.

A third tester showed that a refusal of the count ended the adapter. It now waits out a fault, as its `PUBLISH` does.

**The second fix.** Every subscriber of a namespace's channel now tells the leader of itself, with its node. One node of each slot map adds the subscribers at the nodes that the map does not name.
So a cluster client's sum covers every zone, and in a zone of one node any client gets the whole count.

**The third fix.** A tester showed that a hot group made cluster clients miss servers, since we took every node of the zone to be in their maps. The count now goes by the asker's own variant of the map.
The tester also broke our first argument for node-redis, which overlooked where the asker's own server is. If a host has just one, its node now gives that host the whole count, and the map's other nodes give 0. That is right for both kinds of client.

The changed test also showed that a new leader which had been idle dated its lead by an old time, and so did not wait to hear from everyone. A board is now told the time before it serves.

**What remains, and why no fix is possible.**

- *node-redis's plain client, on a host with several servers or with its two connections at different nodes.* Take a host with one server at each of two nodes A and B that the slot map names. If both use plain clients, A and B must each say 2.
  If both use cluster clients, each node is asked by that host in the same words, and the two answers must add up to 2. The map was fetched on a connection that might be any program's.
  With one server at B, a plain client that asks A needs 1 there, as does one that asks B, and a cluster client asks both. A refusal would end the calls of cluster clients that get the right count from `9e828116`.
- *A cluster client whose map is older than the nodes'.* No node is told which others it asks, so a node that the client has never heard of cannot be made up for. It lasts until the client fetches the map.

**Cost.** For node-redis, each node asks the leader for the count. One read a second for each server and namespace. A server whose node dies is counted for 4 s more, so a call that gathers answers then times out. One whose node is cut off for that long is not counted.

**Test.** `TestSocketIOCountsItsServersAtEveryNode` in `internal/sim`. On real nodes, `serverSideEmitWithAck` got no answer of three before the fix and all three after it, with both adapters.
`TestAClusterClientCountsSocketIOsServersInEveryZone` in `test/clients` runs on six real nodes. Before the second fix it said `by NUMSUB, zone a counts 2 servers of 6`. Before the third, `TestOneNodeOfEachVariantCountsAllThatItDoesNotName` failed, and `TestNodeRedisCountsEveryServerIfEachHasItsOwnHost` got 5 for 6.
The tester's scripts pass, with the real adapter on ioredis across zones. node-redis itself was not run.
`TestNumSubCountsTheSubscribersOfOtherNodes` is expected to fail.

**What a user would see.** socket.io's `fetchSockets` and its like miss some servers.

**What it takes, and how often.** In a zone of several nodes, they use node-redis's plain client, and share a host or have their connections at different nodes. Or a cluster client's slot map is out of date. No fix is possible.
