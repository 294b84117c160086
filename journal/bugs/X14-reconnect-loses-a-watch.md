# X14. A client that reconnects after `WATCH` runs its transaction unguarded

**State:** open. Its fix caused [A261](A261-leftover-watches-abort-others.md) and was undone. The patch is [kept](../spikes/notes-of-every-watch.patch).

**How it showed.** A model tester listed it from the manual. On real processes, ioredis's plain client watched a key and lost its connection, once by a drop and once by its node's restart. Another client changed the key, and both transactions overwrote that change.

**Cause.** Only ioredis's cluster client left notes of its watches, and a note never counted at the process that had made it.

**The fix that was undone.** Every connection of ioredis and redis-py leaves notes. When one ends with a watch open, its node takes a new process number for that client's host, so the group counts the host's earlier notes as another node's.
That needs no new level. To count all notes at their own node would have aborted redis-py's ordinary pipelines, which are transactions, whenever a neighbour's watched key was contended.

**Its cost.** `WATCH` is now also a write for ioredis's plain client and both of redis-py's, with a second write that nobody waits for. Their transactions that never had a `WATCH` can get a needless `EXECABORT`,
if their host has left a watch open in that slot, or holds one through another node.

**Test.** `TestAClientThatReconnectsAfterWatchIsRefused` in `internal/gateway` shows the bug, and is marked as expected to fail. With the patch, the run with ioredis ended in two aborts. redis-py itself was not run; the test only gives its name.
