# O50. A backup failed once a group had been removed

**State:** fixed. No release had it.

**How it showed.** A backup during which a group was removed ended with "the backup was begun on another cluster". `--resume` could crash after any removal. No wrong backup was finished.

**Cause.** The check of births took a group's place in a survey for its ID, and IDs now have gaps.

**Fix.** It uses the ID.

**Test.** `go test ./test/operations -run EachSlotOnce`, which failed in the first way. The second was found by reading.

**Review.** None yet.
