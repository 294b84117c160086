# S30. A restart waits for a whole compaction

**State:** fixed.

**How it showed.** A node with 780,000 keys was killed under load, and started with every read of a table taking 1 ms. Two of five starts took 37 and 46 s, and the others under 2 s.

**Wrong guess.** That the log's replay was reading keys one at a time. Counters showed 800 reads a second, and no entry applied.

**Cause.** If a compaction is due, Pebble's `Open` starts it, and then waits for it in `scanObsoleteFiles`.

**Fix.** The scheduler refuses compactions until `Open` has returned (`storage/compactions.go`).

**Test.** `go test ./internal/storage -run TestOpenDoesNotWaitForACompactionThatWasDue`, which also checks that the compaction runs afterwards.
