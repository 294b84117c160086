# S10. Deleting many large hashes is quadratic

**State:** fixed.

**How it showed.** Deleting 100,000 hashes of just over 4 KiB took 52 s of a processor, and another client waited 2.1 s. [G7](G7-deleting-many-hashes.md) is the same bug.

**Cause.** Each such hash goes by a range delete, and Pebble sorts a batch's range deletes anew for every `Get`.

**Fix.** A sweep makes its range deletes last. They are sorted once, and count towards the size of the batch (`4d984a1`). The order of writes is the same, so it needs no level.

**Cost.** A batch ends after 256 range deletes.

**Test.** `go test ./internal/storage -run TestDeletingManyHashes` counts Pebble's comparisons of keys (`bbc417a`). The worst entry takes about 260,000, and 4,000,000 without the fix, which fails.
The first reproduction was run again: 6.2 s of a processor, and a wait of 0.15 s.

**Review, by a model.** One reviewer compared replies, work and state hashes with a store in memory (`42028b0`), and found no difference. A second replaced the test, which judged processor time and failed under the race detector.
