# A1350. node-redis cannot leave a shard channel, and hears it twice

**State:** partly fixed. For a client that does not ask for notices of maintenance, no safe fix was found.

**Found by** a tester, which was a model, with node-redis 6.4's cluster client on real nodes of 0.5.0.

**How it showed.** Two nodes of a zone restarted in turn. `sUnsubscribe` of 60 channels then succeeded, and 7 went on delivering. After `sSubscribe` those gave each message twice.

**Cause.** When the client fetches the map, it moves only the subscriptions of nodes that have left it. It sends later commands for a channel to the slot's new owner, while here the former owner goes on serving.

**Fix.** Within a second of finding a subscribed slot elsewhere in its map, a node pushes `SMIGRATED` with the owner and its slots, and again a second later (`pubsub/slotmap.go`). The cluster client then mends its map and moves the subscription.
The plain client sends the same bytes, but ignores that push, so the node keeps the subscription. If the cluster client comes back to it, it begins at a new mark. No level is needed.
[The design's file](../messages.md#clients-that-lose-track-of-a-subscription) has the five other options.

**Cost.** The library drops what arrives while it moves a subscription, and reports nothing, as it already did when a node left its map. In three returns of a node, at 150 to 200 messages a second, it missed 0, 3 and 0, and the plain client none.
It holds its commands for that node until those under way are answered, and fails one that blocks for over 5 s. It may emit the error `Could not find shard`, which the second push mends.
The subscription that was left behind is served and counted until its connection ends. The channels by which socket.io counts its servers are therefore not moved.

**What is left.**

- In RESP2, or with `maintNotifications: "disabled"`, the client has no handler for the push. The two replies that would move its subscription, `sunsubscribe` and `MOVED`, make the plain client drop the channel for good, and a node cannot tell the two apart.
  By its source, the cluster client also skips the push under `minimizeConnections`, and cannot read an IPv6 address in it.
- A client that fetches the map and unsubscribes in the second before the push stays subscribed. So does one that fetched a map which the node has not seen at any check.

**Tests.** In `internal/gateway/session`, `TestNodeRedisIsToldWhereItsShardChannelHasGone`, `TestNodeRedisComesBackToNoMessageThatItHeardElsewhere` and `TestTheChannelOfASocketIONamespaceStaysWhereItIsCounted` fail without the push.
`TestNodeRedisLeavesAFormerOwnerInRESP2` is expected to fail. The tester's script passes.

**What a user would see.** A shard channel goes on delivering after `sUnsubscribe`, and gives each message twice after a new `sSubscribe`.

**What it takes, and how often.** node-redis's cluster client, in one of the cases above, fetches a map in which a subscribed slot has moved between two working nodes.
