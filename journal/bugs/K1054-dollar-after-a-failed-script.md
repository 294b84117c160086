# K1054. `XREAD` from `$` returns old entries, beside a queued script that failed

**State:** fixed.

**Found by** a tester, which was a model, on real processes of 0.5.0, and by reading for [K1050](K1050-an-undone-pipeline-splits-replicas.md).

**How it showed.** On links of 60 ms, a transaction ran a script that deleted a stream, added an entry and failed. Twelve of 15 blocked readers then got an entry that was over 7 s old.

**Cause.** A script had a list of its own of what to undo, which lacked the machine's recent additions to streams. So an addition that followed `0-0` stayed, and `$` was taken back to that.

**Fix.** Everything is undone by one savepoint, which covers the additions. They are only in memory, so it needs no level, and it costs nothing.

**Test.** `TestAQueuedScriptThatFailsLeavesNoAddition` in `internal/kv`.
