# X28. Nothing bounds the sum of a node's boards of messages

**State:** fixed.

**How it showed.** [The page on messages](../messages.md) notes it. In the simulator, a node that leads 16 groups kept 121 MiB.

**Cause.** Each board trims itself, by its own size and its messages' age.

**Fix.** A node's boards share 64 MiB, and one record of dropped topics. The node's oldest message makes room. An equal share for each was rejected, since with 120 groups it is smaller than one message may be.

**Cost.** When over eight of a node's groups are flooded, lagging subscribers are closed sooner. The boards share a mutex.

**Test.** `TestTheMessagesOfAllANodesGroupsShareOneBudget` in `internal/sim` failed before the fix.
