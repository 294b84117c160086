# A302. The Go client's endless pop ends in doubt, long after one fault

**State:** fixed. It came with the fix of [A204](A204-go-client-cuts-waits-off.md), and was never released.

**How it showed.** A model tester killed a node under `BLPOP q 0`. The call got `ErrUnknown` once `id_retention` had passed.

**Cause.** The wait kept the ID that was in doubt until that expired.

**Fix.** If the ID expires after ten parts in a row have found nothing under it, the wait goes on under a new one.

**Cost.** Below level 5, a copy that is held for all of the retention, and lands in its last seconds, takes an element unnoticed, as in [N219](N219-pop-for-a-client-that-is-leaving.md).

**Test.** `TestAnEndlessWaitOutlastsAnIDThatWasOnceInDoubt` in `client`.
