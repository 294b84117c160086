# G7. Deleting many hashes slows their group

**State:** fixed.

**How it showed.** Deleting 40,000 hashes of just over 4 KiB took 10 s, and another client's `SET` up to 0.45 s.

**Cause.** That of [S10](S10-deleting-many-hashes.md), which was found apart: Pebble sorted a batch's range deletes for every `Get`.

**Fix.** That of S10 (`4d984a1`). Ending a batch after 32 range deletes was tried too, and saved only a third.

**Cost.** See S10.

**Test.** `go test ./internal/storage -run TestDeletingManyHashes` was seen to fail without the fix. The first reproduction was run again: 4.0 s, and 0.08 s for the slowest `SET`.

**Review.** See S10.
