# U270. The import mirrored a primary's evictions if its replica lagged

**State:** fixed.

**Found by** a model tester, after the second fix of [X11](X11-import-mirrors-a-flush.md).

**How it showed.** The source was a replica. Its primary evicted 418 of 1,000 keys, and the import was resumed while the replica was 3 s behind. It deleted all 418 copies, which were the only ones, and said `Verified`.

**Cause.** The import took the primary's present history, but compared its copies with the replica's older data. They were the same, so it accepted that history. The evictions then arrived as plain deletions.

**Fix.** Whenever the import learns a history, it waits until the replica has reached the offset that the primary gave in the same reply.

**Cost.** A replica that needs over a minute to reach that offset now stops the import before it copies, and not only before it verifies.

**Test.** `TestImport/keeps_what_was_evicted_behind_a_lagging_replica` in `test/importing`.
