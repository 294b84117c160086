# X58. The Go client takes a null for the answer to a pop that is in doubt

**State:** fixed.

**How it showed.** A model found it by reading. After `UNKNOWN`, a retry of a blocking pop that timed out gave `redis.Nil`, though the first copy could still take an element that nobody would get.

**Cause.** Any reply settled a write's doubt. A blocking pop's null is the one reply that leaves its ID unused.

**Fix.** The client keeps the ID for the rest of the wait, so it gets whatever the earlier copy takes. If the wait still ends empty, the error is `ErrUnknown`.

**Cost.** A wait whose node died ends with that error even if nothing was taken.

**Test.** `TestANullDoesNotSettleAPopInDoubt` in `client`.
