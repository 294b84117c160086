# X14. A client that reconnects after `WATCH` runs its transaction unguarded

**State:** partly fixed. For what remains, four attempts failed, and each form has its argument below. The first fix caused [A261](A261-leftover-watches-abort-others.md) and was undone. Its patch is [kept](../spikes/notes-of-every-watch.patch).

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

**The third fix, at level 5.** A further `WATCH` on the new connection used to switch the check off. Now that transaction is checked too, but not for the keys that it has watched again. It gets a null, as for any abort.
That is only after a reset or a restart, and only against the notes of the same node. For a while it left out ioredis in RESP2 after a restart, as a tester showed. The tester's script now passes.

[At first](../spikes/every-watched-transaction-is-checked.patch) it was checked whenever one without a `WATCH` is. A tester showed that two plain clients in RESP2, at two nodes and with keys of their own, then lost 28% of their transactions with no fault.

**What remains, and why no fix is possible.** In each form a correct program sends the same bytes from the same host at the same times. A node must run that one's transaction, so it runs the other's too.

| The watch is lost, and | The correct run that looks the same |
| --- | --- |
| a proxy closed in good order, and a neighbour's new connection took the one refusal | A program ended with a watch open, and two others then connected. |
| the client comes back later than the table says | The same, for any span: to suspect for ever was A261. |
| the client watches the same key again, and does not read it again | It began anew, and writes a value that needs no read. |
| the client watches another key, after an orderly close or at another node | A neighbour has a watch open, or has left one, and this program wants only its own key. |
| a plain client, or redis-py's cluster client, comes back at another node | A neighbour on the host uses that node, while the first keeps its watch. |
| the old connection still seems alive, as behind a proxy or while no packet passes | A neighbour holds a watch, and is thinking. |

**The attempt that failed.** [A patch](../spikes/every-open-watch-is-suspected.patch) checks each connection's first transaction against all of its host's watches at the node. It refuses correct programs with no fault:
`TestWhatOthersLeaveBehindAbortsNoPlainTransaction` and `TestOtherTransactionsRunBesideANotedWatch` fail.

**Cost.** For ioredis's plain client, and redis-py from version 5, `WATCH` adds two writes, and gets `TRYAGAIN` on a group too full for deletions. In those spans a transaction that never had a `WATCH` can get one needless `EXECABORT`.

**Test.** In `internal/gateway`, `TestAClientThatReconnectsAfterWatchIsRefused` failed before the fix, and `TestANeighbourDoesNotUseUpTheRefusalOfAClientThatAProxyDropped` is expected to fail.
`TestWatchesOfOtherKeysAtOtherNodesAbortNothing` failed with the wider check. `TestAFurtherWatchHidesNoLostOne` said `reply 2 is "[OK]"; want "nil"` before the third fix, and passed 30 times under the race detector. The tester's script, with ioredis, now gets its null.
On real nodes, ioredis's plain client overwrote the key after a close, a reset, a kill and an orderly restart. With the fix all four aborted. redis-py itself was not run.

**Review, by a model.** It finds the argument weak where the node has not seen the break, since the node could probe the old connection. [That attempt](../spikes/old-connections-are-probed.patch) failed. It sends a TCP keepalive on the watching connection, and holds the new one's first `EXEC` for 300 ms.
On a real node we dropped the old connection's packets while its client left, twice by a reset and twice by a close. The probe caught one of the four, a reset, and we did not trace why it missed the other. A closed socket can still answer a keepalive.
It also delayed the transaction of a correct neighbour by those 300 ms, as it would for every new connection beside one idle watch.

**What a user would see.** As in A1.

**What it takes, and how often.** ioredis's plain client, or redis-py's cluster client, loses its connection after `WATCH`, and comes back [late, at another node, or unnoticed](../../docs/clients.md#watch).
