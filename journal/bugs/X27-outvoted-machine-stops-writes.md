# X27. In a dispute, one outvoted machine that is down stops all writes

**State:** open.

**How it showed.** It is the cost of the fix of [S13](S13-wrong-side-leaves-right-behind.md), and the script `dispute_side` demands it. Four connected voters that agree commit nothing, against promise 5.

**Cause.** The absent copy may be the right one, so the others must not leave it behind the log.

**What was tried.** Nothing was built. Keeping the entries in the archive was weighed, and is not sound: the archive gives way on a full disk.

**Left to try.** Go on committing while the log itself, untrimmed, still reaches the absent side. That would put the wait off, and not end it.

**Test.** `TestFourCopiesThatAgreeTakeWritesWhileTheOutvotedOneIsDown` in `internal/core` is expected to fail.
