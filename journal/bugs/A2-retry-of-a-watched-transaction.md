# A2. The documented retry of a watched transaction loses an update

**State:** fixed.

**How it showed.** A found a driver free, and sent its transaction under an ID. Its node died first. B took the driver. A retried with a fresh `WATCH`, as `docs/commands.md` told it to,
and succeeded. Two trips then held one driver.

**Cause.** The advice was wrong. The commands rest on reads made under the first `WATCH`, and a fresh one misses every change since. No node can catch the mistake:
if the first attempt never arrived, the retry is byte for byte a correct first attempt.

**Fix.** The page now has the client settle the ID with a write that changes nothing (`6b79489`, `aad7b65`). The reply says either that the transaction never will run, or that its first reply can be fetched.
The server did not change, so a client that keeps to the old advice still loses the update.

**Cost.** One more write after a watched transaction has ended in doubt.

**Test.** `go test ./internal/gateway -run SettlingAnID` follows the recipe for a transaction that ran, one that aborted and one that arrives late. With the old page it fails only
on its check of the page's text, since the fault was there. The first reproduction was run again on real nodes. It held with the new recipe, both when the first attempt was applied and when it was not.

**Review, by a model.** A reviewer found that the recipe left out its one condition, a key of the transaction's slot, and had no row for `EXPIRED` (Y8, `aad7b65`). A second read it again, and found nothing.
