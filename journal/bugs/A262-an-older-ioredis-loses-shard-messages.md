# A262. ioredis 5.8 is closed every second, and loses shard messages

**State:** fixed. It came with the fix of [A222](A222-shard-messages-come-twice.md), and was never released.

**How it showed.** A model tester restarted one node. Half a minute later, 67 of 20,000 messages still never arrived, and half came twice.

**Cause.** That version gives its connection the same name as later ones. But after a close it returns to the same node with all its channels, and so was closed again.

**Fix.** Only versions from 5.11 on are closed, which is the oldest that was seen to follow the map. To close older ones just once would lose messages and cure nothing.

**Cost.** The others get messages twice, as they did with `9e828116`. `TestAnOlderIORedisGetsNoMessageFromAFormerOwner` is marked for that.

**Test.** `TestAnOlderIORedisKeepsItsSubscriptionsAtAFormerOwner` in `internal/gateway/session` failed before the fix.
