# X13. A transaction whose abort was never read is sent again, and runs

**State:** partly fixed. For the rest an attempt failed, and no fix is possible. That attempt caused [A261](A261-leftover-watches-abort-others.md) and was undone. Its patch is [kept](../spikes/notes-of-every-watch.patch).

**How it showed.** A model found it by reading, in the search for [A10](A10-displaced-watch-notes.md). It was staged in the gateway's tests, and not on real processes.

**Cause.** A watch's note was removed once the kernel had taken the reply to `EXEC`. If the connection broke before the client read an abort, ioredis sent the transaction again with nothing to stop it.

**The fix that was undone.** After an abort or an error, the note stays until the client sends more. Commands that came before the reply left do not count, though one that crosses it on the wire does, since the protocol has no acknowledgements.
After a success the note goes at once, as before: the transaction has usually changed its own key, so that note would abort its neighbours' transactions for as long as the connection was idle.

**Its cost.** A client that falls silent after an abort leaves its note for ten minutes.

**The second fix.** If the connection is reset within 10 s of an abort, and no input has followed that, the node makes the note again, and treats it as in [X14](X14-reconnect-loses-a-watch.md).
A socket that is closed with the abort unread sends such a reset. A note also stays if its client closed before the reply left.

**What remains.** A proxy takes the abort, drops it, and closes in good order, or the node never hears of the break. The node then sees exactly what it sees of a client that read the abort and left or fell silent, and the resend is
exactly a new program's transaction. TCP acknowledges the abort in both runs, since the proxy took it, and the protocol has no acknowledgement of its own. So a node that refuses the resend also refuses the new program, which was A261.

**Test.** In `internal/gateway`, `TestABrokenConnectionsWatchGuardsAllThatMayReplaceIt` tests the fix, which was not run on real processes. `TestTheNoteOfAnAbortStaysUntilTheClientHasReadIt` is expected to fail.

**Review, by a model.** It finds that the argument for what remains stands.

**What a user would see.** As in A1.

**What it takes, and how often.** A proxy drops an abort that is on its way to ioredis and closes in good order, or the node never hears of the break. ioredis then sends the transaction again.
