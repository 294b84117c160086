# I608. A troubled consumer group cannot be recovered by the usual commands

**State:** fixed.

**Found by** a model that tried 0.4.0 as a user.

**How it showed.** `XAUTOCLAIM` was refused with `COUNT 1000` among 30,000 pending entries, and with its default count on entries of 100 KB. `XPENDING ... IDLE` was refused beyond 27,000 entries. With 20,000 leftover consumers, nothing could list them.

**Cause.** These commands did all that was asked or nothing, and searched the tree several times for each row.

**Fix.** From level 6 they give a shorter page where they can, and walk rows where they cannot. `XCONSUMERS` lists consumers in pages. See [stream-recovery](../stream-recovery.md).

**Cost.** A page of `XAUTOCLAIM` has at most about 500 entries. `XPENDING ... IDLE` and the unpaged lists of consumers are still refused, at two to seven times the former sizes.

**Test.** Those of `stream_recovery_test.go` in `internal/kv`, each of which fails at level 5.
