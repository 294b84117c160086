# A10. Other clients' watches displace the note of one that ioredis has lost

**State:** fixed at level 5. The first fix caused [A261](A261-leftover-watches-abort-others.md) and was undone. The patch is [kept](../spikes/notes-of-every-watch.patch). It was a case of [A1](A1-resent-exec.md), and Redis Cluster, which keeps no notes, runs the same transaction.

**How it showed.** An earlier fix of three bugs, A10, A12 and A14, was lost with its tests. All that is known of them is that they concerned ioredis's resent transactions and the notes of watches, that
"plain clients' notes can displace another's, so a write can be overwritten", and that the fixes cost ioredis needless aborts. This page is a short second search, by reading, for a watched transaction that runs on a changed key.

**Cause.** A slot's notes are bounded at 16 KiB, and the oldest make room. A note stays when its connection closes, and ioredis's plain client leaves notes too if it speaks RESP2.
So about 300 watches that are open, or were left open within ten minutes, displace an older one. A transaction that lost that watch then runs unguarded. This was reproduced.

The search found one more way, which was not staged. A note is removed once the reply to its `EXEC` is in the kernel's buffer. If the connection breaks before the client reads an abort, ioredis sends the transaction again, and no note stops it.

It found none in which `WATCH` and `EXEC` share a connection. We followed a `WATCH` that is refused, late, too large, without rights, across slots or inside `MULTI`; an `EXEC` that is refused, late or malformed; a transaction that
gives up its memory; and `RESET`, `HELLO` and `AUTH` in between. Each either aborts, or ends the watch where Redis does. We could not tell what A12 and A14 were.

**The fix that was undone.** A slot that drops the notes of watches keeps one note in their place, until the last of them would have expired. It counts as a changed watch of every host. The second way is [X13](X13-unread-abort-loses-its-note.md).

That fix was rejected at first, as follows. Both ways need the library to send the transaction on another connection than its `WATCH`. docs/guarantees.md now says that the promise ends there. A slot could remember that it has dropped a note, and refuse every unwatched
transaction of ioredis for ten minutes. That changes what an entry does, lets one client's leftovers abort all others', and leaves A1's other cases, so `MCAS` would still be the advice.

**Its cost.** After a slot has overflowed, each connection of ioredis or redis-py has its next unwatched transaction in that slot aborted.

**The second fix.** Displaced watches leave one stub for each host and process, which counts as a changed watch of that host alone. Refusals leave none.
A slot has room for 227 stubs. More hosts than that, all with leftovers in one slot, are a case of [A1](A1-resent-exec.md).

**Cost.** For ten minutes, each cluster connection of such a host at another node has one unwatched transaction in that slot aborted.

**Test.** `TestASlotRemembersThatItDisplacedANote` in `internal/gateway` failed before the fix.

**Review.** None yet.
