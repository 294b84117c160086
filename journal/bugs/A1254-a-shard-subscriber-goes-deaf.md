# A1254. A subscriber of two slots' shard channels is deaf after any close

**State:** fixed.

**Found by** a tester, which was a model, with go-redis and redis-py on real nodes of 0.5.0.

**How it showed.** A client had subscribed, one by one, to shard channels of two slots. After its node's restart it connected again, and heard 0 of 60 messages, with no error.

**Cause.** Both libraries subscribe again with one `SSUBSCRIBE` of all their channels. That got `CROSSSLOT`, as in Redis Cluster, and go-redis drops the error. A close is Holdfast's usual way to report a loss, so it must be one that libraries recover from.

**Fix.** `SSUBSCRIBE` takes any slots, as a single Redis does. It asks for each slot's mark at once, and then subscribes to all the channels or none. Only a command for one slot waits out an outage for socket.io, whose adapter sends no other.

**Cost.** One look for each slot, which the listeners need in any case.

**Tests.** `TestOneCommandSubscribesToShardChannelsOfSeveralSlots` got `CROSSSLOT` first, and `TestASubscriptionThatFailsInOneSlotClosesItsConnection` failed too. Both are in `internal/gateway/session`. The tester's script passes.
