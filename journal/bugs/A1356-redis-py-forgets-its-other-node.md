# A1356. redis-py forgets its other node, and then fails for good

**State:** fixed.

**Found by** a tester, which was a model, that followed the manual on real nodes of 0.5.0.

**How it showed.** A cluster client listed both nodes of its zone. One restarted, and later the other died. All of about 1,400 commands then failed, while the first was healthy. With a voter and a spare it took no restart.

**Cause.** By default each map replaces the client's own list, and a map named only the working nodes that have slots.

**Fix.** redis-py's map also names the rest of the zone, as replicas of the last range, so that it tries them last. That serves programs with the library's defaults, and needs no level.
A connection that has sent `READONLY` gets the usual map, since its client may send reads to a replica. The library's asyncio client always sends that, by its source. So the manual's settings also have `dynamic_startup_nodes=False`.

**Rejected.** To give every library that map did harm: see [A1355](A1355-ioredis-never-leaves-a-dead-machine.md).

**Cost.** A command that the application aims at all nodes, or at a random one, can meet a dead node, as it can in Redis Cluster. Seventeen kinds of call with their default targets met none.

**Tests.** `TestRedisPysMapNamesTheRestOfTheZone` in `internal/gateway` and `TestOnlyRedisPyIsToldOfStandbys` in `internal/gateway/session` test the map. With it and the old settings, the tester's script passes in both its forms.
`TestClusterClientsFindANodeThatTheMapLeftOut` in `test/libraries` failed first in both its cases. It includes redis-py's cluster client only if `-python` names an interpreter with version 5 or later.
