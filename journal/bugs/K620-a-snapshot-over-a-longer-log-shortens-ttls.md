# K620. A TTL ends early after a snapshot has replaced a longer log

**State:** fixed. It was never released.

**How it showed.** Case 1078 of `TestSchedulesOnNarrowLines` gave a key a deadline 169 ms early, after a change of timing that had nothing to do with TTLs. Staged, a lock of 30 s ended at once.

**Cause.** A replica counts time from the last dated entry that reached it, and begins anew if its log has got further by entries that it never saw. It told that by the index alone.
A deposed leader's log can be longer than the snapshot that replaces it. That replica went on counting from its own lost entry. If it was elected before another dated entry came, it added the time that the other leaders had already counted.

**Fix.** A snapshot that ends the log counts as entries that were not seen, whatever its index.

**Test.** `TestASnapshotThatReplacesALongerLogShortensNoTTL` in `internal/core`, which failed before the fix, and a rule in `test/mutation/testdata/core_ttl.rules`.
