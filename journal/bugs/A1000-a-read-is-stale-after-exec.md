# A1000. A `GET` is stale after `EXEC` has answered

**State:** fixed.

**Found by** a tester, which was a model, on real processes.

**How it showed.** After `MULTI; SET {h}x 1; MSET {o}k 1 {h}key 1; EXEC`, a `GET {h}key` gave the old value in 358 of 363 tries with lease reads, and in 54 of 10,621 at a busy follower. There was no fault.

**Cause.** A read waits only for the writes that name its key. A transaction gathered its keys command by command, and a queued command across slots brought only those of its own first slot.

**Fix.** `Request.place` reads a request's slots and keys from its finished body, as the steps of a deal do. Transactions and commands across slots both use it. It needs no level.

**Rejected.** Mending only the keys of a deal's Run would have left two ways to work out the same thing.

**Cost.** The client's node reads a transaction's body twice. In `BenchmarkTransaction`, on a busy machine, two commands took 0.8 to 1.0 µs and now take 2.3 to 2.6. A thousand took 306 to 471 µs, and now take 494 to 620.

**Test.** `TestATransactionNamesEveryKeyOfItsHome` in `internal/gateway/session` failed before the fix. On real nodes, none of 394 reads was stale afterwards.
