# Q303. After one lost connection, the Go client's endless pop ends with `ErrUnknown`

**State:** open.

**How it showed.** A model tester killed the client's node during `BLPOP q 0`, and left the queue empty. When `id_retention` had passed, the call failed with `ErrUnknown` and `EXPIRED` (2 runs of 2).

**Cause.** The attempt whose connection broke may yet take an element, and only its ID can fetch that ([X58](X58-go-client-takes-a-null-for-settled.md)). So the client keeps the ID for the rest of the wait, and the ID expires.

**What was tried.** [A patch](../spikes/endless-pop-takes-a-new-id.patch) went on under a new ID after `EXPIRED`, if ten parts had found nothing. It was undone, since it hides a real doubt: a node that was frozen could run the old attempt between the last null and the expiry, and that element would be lost in silence.

**Left to try.** A request that uses up an ID, unless it has already taken something, would settle the doubt. That is a new entry.

**Test.** `TestAnEndlessPopOutlastsALostConnection` in `client` is expected to fail. It plays the node's replies.
