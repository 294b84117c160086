# G8. Deleted fields make one transaction hold its group for many seconds

**State:** fixed. The one pass over the deleted keys that remains is tracked as S11.

**How it showed.** A transaction that read a hash 4,000 times, just after 300,000 of its fields were deleted, held its group for 22 s.

**Cause.** That of [S11](S11-deleted-fields-hold-a-group.md), which was found apart: each scan stepped over every deleted key.

**Fix.** That of S11 (`8c12e12`, `5bd1c04`). Compacting the range after a slow scan was tried too, and left a stall of about a second.

**Cost.** See S11.

**Test.** `go test ./internal/storage -run TestDeletedKeysAreNotPassed` was seen to fail without the fix. The first reproduction was run again before `5bd1c04`, and the group was unserved for 0.2 s at most.

**Review.** See S11.
