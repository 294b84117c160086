# O1427. The documents called two fixed bugs open, and left out a difference from Valkey

**State:** fixed.

**Found by** a model that read the documents beside the journal.

**How it showed.** The guarantees still listed [K102](K102-log-clock-leaps-past-a-write.md) as an exception to promise 5, and the record of a promise check called [H920](H920-latest-is-refused-in-a-hole.md) open.
Nothing said that a polygon which crosses the date line finds more places than in Valkey.

**Cause.** Their fixes, and that finding, did not reach those pages.

**Fix.** The exception is gone, the record is corrected, and the manual states the difference.

**Test.** None, since only sentences have changed.
