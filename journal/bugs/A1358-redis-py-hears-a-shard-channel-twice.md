# A1358. redis-py cannot leave a shard channel, and hears it twice

**State:** open. No reply of a node makes the library move a subscription.

**Found by** a tester, which was a model, whose script for [A1350](A1350-node-redis-hears-a-shard-channel-twice.md) also runs redis-py 7.4's cluster client.

**How it showed.** After two nodes of a zone had restarted, 20 of 60 channels went on delivering after `sunsubscribe`, and gave each message twice after `ssubscribe`.

**Cause.** The client keeps a subscription on the connection where it began, and sends later commands for the channel to the slot's present owner.

**Why there is no fix.** This is by the library's source, and no patch was tried. After a close it comes back to the same node with the same channels. It passes a `sunsubscribe` push or a `MOVED` on to the application, and subscribes nowhere else.
So the former owner can only go on, or fall silent. Silence would leave every subscriber whose slot has moved deaf, with the plain client too, which sends the same bytes. [A222](A222-shard-messages-come-twice.md) has the same argument for an older ioredis.

**Test.** `TestRedisPyLeavesAFormerOwner` in `internal/gateway/session` is expected to fail.

**What a user would see.** A shard channel goes on delivering after `sunsubscribe`, and gives each message twice after a new `ssubscribe`.

**What it takes, and how often.** redis-py's cluster client has fetched a map in which a subscribed slot has moved. Use a plain client for shard channels, since any node serves them all.
