# R3. A follower whose disk is nearly full never comes back

**State:** fixed.

**How it showed.** After one large write, a follower with little room stopped for good, even after `FLUSHALL`. `doctor` said that it was catching up, and not gaining.

**Cause.** Unapplied entries count three times against the free space. The follower then dropped each append whole, with its commit index. So it never learned that its entries were
committed, never applied them, and never had room.

**Fix.** A follower takes the commit index from a refused append that fits its log (`5a45dce`).

**Cost.** None.

**Test.** `go test ./internal/replica -run TestScripts/append_full_disk_commit`. It was seen to fail with the fix reverted. On real processes the bug showed in 3 runs of 3, and in neither of the author's 2 with the fix.

**Review, by a model.** A review found it sound: the append has no entries left and fits the log, so the commit and the acknowledgement are both true.
