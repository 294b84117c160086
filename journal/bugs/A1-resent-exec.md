# A1. ioredis sends `EXEC` where nothing is watched

**State:** partly fixed. The resend after a refusal is fixed, and from level 3 so is the change of the slot map. For the four cases that remain, no fix is possible.

**How it showed.** Dispatcher A watched a driver and found it free. B took the driver. A's transaction then succeeded and overwrote B, and neither saw an error.
It took ioredis's cluster client, and either one `TRYAGAIN` or `CLUSTERDOWN` in answer to `EXEC`, or a change of the slot map between `WATCH` and `EXEC`.

**Cause.** Watches belong to a connection, and any reply to `EXEC` ends them. ioredis resends from `MULTI` to `EXEC` after a refusal. It also sends each transaction
to the slot's present owner, wherever the `WATCH` went, or to a random node if it has lost its connection to the owner.

**Fix.** A watched transaction gets no reply that a client resends after (`8850632`, `990bb8c`, `393e9ca`). A refused `EXEC` answers nil, or `EXECABORT` if it has an ID.
A command that finds no memory gets `ERR`.

A map that never changes would not help with the rest: it must drop a dead node, and ioredis leaves that node even before the map does. The new node sees the same bytes as from a client that never watched.
So the group is told (`a104abd`). For a `WATCH` of ioredis's cluster client it keeps a note of the client's host, the node's process and the keys' versions, until the reply that ends the transaction has been sent.
It answers `EXECABORT` to an unwatched transaction that writes, if the same host has a note in that slot from another process, and a noted key has changed. The refusal leaves the note, which may be
another client's, and is not repeated on that connection. ioredis's plain client is left alone. It is known by `CLIENT MAINT_NOTIFICATIONS`, which the cluster client never sends.

A transaction still runs unguarded where no note can be matched to it. In each case a client that never watched sends the same bytes, and must be served.

1. The client gives no name, or reaches the two nodes from different addresses. Nothing then connects its two connections.
2. The connection is lost, and the transaction reaches the same running node on a new one, in the cases that [X14](X14-reconnect-loses-a-watch.md) leaves.
3. The `WATCH` is over ten minutes old, or the leftovers of over 200 other hosts [have displaced it](A10-displaced-watch-notes.md). A program that ended with a watch open leaves the same note, and nothing ever ends that.
   So notes must go at some age or number, or they fill the disks and abort a host's programs for ever. Whatever the bound is, a client can wait beyond it.
4. The client sent a further `WATCH` to the new node. A neighbour that wants only that key sends the same, and is promised no abort. [The attempt](../spikes/every-watched-transaction-is-checked.patch) to check it broke that: see X14.

**Cost.** A refused `EXEC` looks like an abort, so the client learns of an overload only at its next `WATCH`. For ioredis's cluster client a `WATCH` is now a write as well as a read, side by side, and the note's removal is
another write, which nobody waits for. Below level 3 those two are logged too, and do nothing. A transaction that never had a `WATCH` can get `EXECABORT` while other clients on its host watch keys of its slot through another node.
In the run below that was 21 of 1,765 with three kills, and none of 1,000 with no fault. ioredis's plain client counts as a cluster client if it speaks RESP2, or has those notifications off.
A group so full that it takes no deletions takes no notes either, and the `WATCH` then gets `TRYAGAIN`. Expired notes stay until their slot's next note, and take at most 16 KiB for each slot.

**Test.** `go test ./internal/gateway -run 'ClientsResendAfter|ThatHasFailedStill|IORedisOverlooks'` covers the resend. Each of the three failed with its part of the fix taken out.
`go test ./test/clients -run KeepsAWatch` kills the watching node, and showed the bug until `a104abd`. `go test ./internal/gateway ./internal/kv -run 'LostItsWatch|Note'` tests the rules, and `test/mutation` has two mutants.
The first reproduction, in which a node returns and takes the slot, was run again: it failed on `f3c4fdb` and held on `a104abd`. Then five ioredis processes raised one counter under `WATCH`, and a sixth sent unwatched transactions to its slot,
while the slot's owner was killed three times. On `f3c4fdb` a value was won twice 24 times, and on `dc1d232` never. The same load, with no kills, ran without an error on a level 2 cluster of both programs.
`go test ./internal/gateway -run LeavesNoNote` shows the open cases, and is expected to fail.

**Review, by models.** Two reviewers each found a fault. A large transaction that failed gave up its watches, and then got `TRYAGAIN` after all (Y7, `990bb8c`).
And ioredis overlooks Redis's usual text of `EXECABORT` when it decides to resend a pipeline. So a watched transaction with an ID, followed by a refused `GET`, still ran unguarded on real nodes.
`393e9ca` gives that abort a text of its own, and the same run then held.

A third reviewer read `393e9ca` beside ioredis's code for resends, and found no fault. It needs no new level: the text is made by the connection's own `kv.Transaction`, for an `EXEC` that
did not run, and no log entry produces or stores it. That reviewer did not run the first reproduction again.

A fourth reviewer found that with `a104abd` a user who may only read made two writes with each `WATCH`, and its notes could abort other users' transactions. Such a user now leaves no note
(`9fba54e`; `go test ./internal/gateway -run StoresNothing` failed before it). The bounds on notes, and their fate on a full disk, were checked only by reading.

**What a user would see.** A transaction runs although its watched key has changed.

**What it takes, and how often.** [ioredis, or redis-py's cluster client](../../docs/clients.md#watch), sends it on a different connection from its `WATCH`, as they do against Redis. For ioredis's cluster client, Holdfast catches this at another node, unless the client gives no name, changes address, sends a further `WATCH` or waits ten minutes. `MCAS` is safe.
