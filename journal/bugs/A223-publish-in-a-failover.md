# A223. A `PUBLISH` in a failover gets `UNKNOWN`, which ends a socket.io server

**State:** fixed at level 5.

**How it showed.** A model tester paused the leader of slot 0's group while four socket.io servers broadcast through other nodes. All four exited, since the Redis adapter does not catch the error of its `PUBLISH`.

**Cause.** A message is only in its leader's memory. If that leader falls silent, nobody else knows whether it took the message, or which subscribers fetched it.

**Fix.** A post is a write with an internal ID, so its origin sends it again to the next leader: see [X12](X12-messages-lost-in-silence.md). These were rejected without a patch.

- To repeat it under an ID, which subscribers check, prevents a second delivery. But a subscriber that had it from the old leader, and one that gets the repeat, may see it on different sides of another message, and all are promised one order.
- To answer with a count turns an error into a silent loss, for every message that is sent to a leader which is already dead. Probing the leader first would narrow that, at a round trip for every message, and would still be a guess.

**Cost.** That of X12. A node with no replica, in a cluster that was upgraded, first asks a group for its level, which takes a round trip once.

**Test.** `TestAPublishOutlastsAFailover` in `internal/sim` failed before the fix.
