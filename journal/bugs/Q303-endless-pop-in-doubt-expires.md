# Q303. After one lost connection, the Go client's endless pop ends with `ErrUnknown`

**State:** fixed.

**How it showed.** A model tester killed the client's node during `BLPOP q 0`, and left the queue empty. When `id_retention` had passed, the call failed with `ErrUnknown` and `EXPIRED` (2 runs of 2).

**Cause.** The attempt whose connection broke may yet take an element, and only its ID can fetch that ([X58](X58-go-client-takes-a-null-for-settled.md)). So the client keeps the ID for the rest of the wait, and the ID expires.

**What was tried.** [A patch](../spikes/endless-pop-takes-a-new-id.patch) went on under a new ID after `EXPIRED`, if ten parts had found nothing. It was undone, since it hides a real doubt: a node that was frozen could run the old attempt between the last null and the expiry, and that element would be lost in silence.

**Fix.** After a null in doubt, the client sends `LPOP key 0` under the same ID. That changes nothing, whatever the key holds, and uses up the ID. If it runs, the earlier attempt never can, so the null stands and the wait goes on under a new ID.
If the ID was used already, the client sends the pop again, and gets its element. We had thought that this needed a new entry, but any write will do, at level 4 too.

**Cost.** One more write after such a null. A pop with a timeout now ends with `redis.Nil` in that case, where it gave `ErrUnknown`.

**Test.** These are in `client`, play the node's replies, and failed before the fix: `TestAnEndlessPopOutlastsALostConnection` (every request went under one ID), `TestAPopInDoubtFetchesWhatItsEarlierAttemptTook`
(`the wait timed out, but an earlier attempt may still take an element`) and `TestAnIDIsUsedUpInTheSlotOfItsPop`. They passed 30 times under the race detector, and the tester's script passes on real nodes.
