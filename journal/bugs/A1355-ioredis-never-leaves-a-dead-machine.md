# A1355. ioredis never leaves a dead machine that its map names alone

**State:** fixed, in the manual's settings. A fix in the node was tried, and did harm.

**Found by** a tester, which was a model, that followed the manual on real nodes of 0.5.0.

**How it showed.** A cluster client listed its zone's only voter and a spare. The voter's machine died, and every command timed out for as long as it was watched.

**Cause.** The map leaves spares out ([H3](H3-slot-map-names-an-unwatched-node.md)). ioredis asks only the nodes of its last map for a new one, and goes back to its own list when their connections have closed.
The advised `commandTimeout` closes nothing. The same happened in a zone of two voters, if one froze just after the other's restart.

**The attempt in the node.** [A patch](../spikes/the-map-names-the-whole-zone.patch) names the zone's spares and dead nodes as replicas. With the old settings ioredis then switched in 4 s.
But beside one dead node, asking all of ioredis's nodes for `PUBSUB NUMSUB` failed, and that is how socket.io counts its servers. node-redis with `useReplicas` never finished connecting. Both work without the patch.
A map that helps must name a node which may be dead, so only redis-py gets one ([A1356](A1356-redis-py-forgets-its-other-node.md)).

**Fix.** The settings have `socketTimeout`, which closes a connection whose commands get no answer. The client switches in under 5 s. **A program with the old settings must add it.**

**Cost.** A command that blocks for over 3.5 s now also closes its connection, where it only failed.

**Test.** `TestClusterClientsFindANodeThatTheMapLeftOut` in `test/libraries` runs every listed cluster client. Both its cases failed with the old settings. The tester's script passes.
