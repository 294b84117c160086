# X14. A client that reconnects after `WATCH` runs its transaction unguarded

**State:** partly fixed. The first fix caused [A261](A261-leftover-watches-abort-others.md) and was undone. Its patch is [kept](../spikes/notes-of-every-watch.patch).

**How it showed.** A model tester listed it from the manual. On real processes, ioredis's plain client watched a key and lost its connection, once by a drop and once by its node's restart. Another client changed the key, and both transactions overwrote that change.

**Cause.** Only ioredis's cluster client left notes of its watches, and a note never counted at the process that had made it.

**The fix that was undone.** Every connection of ioredis and redis-py leaves notes. When one ends with a watch open, its node takes a new process number for that client's host, so the group counts the host's earlier notes as another node's.
That needs no new level. To count all notes at their own node would have aborted redis-py's ordinary pipelines, which are transactions, whenever a neighbour's watched key was contended.

**Its cost.** `WATCH` is now also a write for ioredis's plain client and both of redis-py's, with a second write that nobody waits for. Their transactions that never had a `WATCH` can get a needless `EXECABORT`,
if their host has left a watch open in that slot, or holds one through another node.

**The second fix.** The notes are the same, but far fewer transactions are checked against them: only a connection's first, from the same host and library, at the same node, and only if the connection was opened in one of these spans.

| After | Within | Connections that are suspected |
| --- | --- | --- |
| The node's restart | 10 s of its first connection | All |
| A reset, or a close by the node, with a watch open in that slot | 10 s | All |
| An orderly close by the other side, with such a watch | 2 s | One |
| `QUIT` | | None |

**What remains.** In each of these a correct program sends the same bytes at the same times, so to refuse more brings back a part of A261. The spans are a choice, and no proof.

- A proxy closed in good order, and a neighbour's new connection took the one refusal, or the client came back later than the table says.
- The client sends a further `WATCH` on the new connection, and so looks like one that began again. To check its transaction too is left to try.
- The node has not seen the old connection break. The watch then looks like a living neighbour's.
- A plain client, or redis-py's cluster client, comes back at another node. There too it looks like a neighbour's.

**Cost.** For ioredis's plain client, and redis-py from version 5, `WATCH` adds two writes, and gets `TRYAGAIN` on a group too full for deletions. In those spans a transaction that never had a `WATCH` can get one needless `EXECABORT`.

**Test.** In `internal/gateway`, `TestAClientThatReconnectsAfterWatchIsRefused` failed before the fix, and `TestANeighbourDoesNotUseUpTheRefusalOfAClientThatAProxyDropped` is expected to fail.
On real nodes, ioredis's plain client overwrote the key after a close, a reset, a kill and an orderly restart. With the fix all four aborted. redis-py itself was not run.

**Review, by a model.** It finds the argument weak where the node has not seen the break, since the node could probe the old connection. That is left to try.
