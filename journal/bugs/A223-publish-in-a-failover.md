# A223. A `PUBLISH` in a failover gets `UNKNOWN`, which ends a socket.io server

**State:** fixed at level 5.

**How it showed.** A model tester paused the leader of slot 0's group while four socket.io servers broadcast through other nodes. All four exited, since the Redis adapter does not catch the error of its `PUBLISH`.

**Cause.** A message is only in its leader's memory. If that leader falls silent, nobody else knows whether it took the message, or which subscribers fetched it.

**Fix.** A post is a write with an internal ID, so its origin sends it again to the next leader: see [X12](X12-messages-lost-in-silence.md). These were rejected without a patch.

- To repeat it under an ID, which subscribers check, prevents a second delivery. But a subscriber that had it from the old leader, and one that gets the repeat, may see it on different sides of another message, and all are promised one order.
- To answer with a count turns an error into a silent loss, for every message that is sent to a leader which is already dead. Probing the leader first would narrow that, at a round trip for every message, and would still be a guess.

The adapter also exited at any refusal, as when its own node was cut off. Its commands are known by the shape of their channels, and now have no deadline. The node tries again after a refusal, and keeps a post that is in doubt under its ID for 40 s.
After that, or when the node stops, it closes the connection without the reply, and ioredis sends the command again. To close at every error was simpler, but would repeat a message at each short cut.

A second tester found three faults in that. A cluster client stayed at a node that was cut off, waiting commands pinned the node's memory, and `OOM` still ended the adapter.
So ioredis's cluster client is closed after 3 s of refusals, and any client in a shortage of memory. Later commands stay unread meanwhile, and `OOM` is waited out too.
A third tester found that a write on the same connection then ran ten seconds late. So for half a second after a long wait, that connection's other commands are refused.
A post that is in doubt still holds its client for up to 40 s, since to leave sooner could repeat it. The adapter still exits if a large command finds no memory, or after 16 such closes of its cluster client.

**Cost.** Those commands, and the replies behind them, may take over 3 s. After a cut of 40 s a broadcast may arrive twice. There is also the cost of X12. A node with no replica, in a cluster that was upgraded, first asks a group for its level, which takes a round trip once.

**Test.** `TestAPublishOutlastsAFailover` in `internal/sim` failed before the fix.
`TestSocketIOsMessagesWaitOutACut` and `TestSocketIOIsDisconnectedRatherThanRefused` in `internal/gateway` test the wait. The tester's script passes, as does one that cuts off and restarts the server's own node.
