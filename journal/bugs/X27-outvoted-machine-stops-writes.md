# X27. In a dispute, one outvoted machine that is down stops all writes

**State:** open.

**How it showed.** It is the cost of the fix of [S13](S13-wrong-side-leaves-right-behind.md), and the script `dispute_side` demands it. Four connected voters that agree commit nothing, against promise 5.

**Cause.** The absent copy may be the right one, so the others must not leave it behind the log.

**What was tried.** Nothing was built. Keeping the entries in the archive was weighed, and is not sound: the archive gives way on a full disk.

**Why the wait cannot be ended.** If the operator keeps the absent copy, it must apply every entry that was acknowledged meanwhile, since the others' data is then wrong. So each such entry must be kept until that machine returns or an operator decides.
Nothing bounds that time, and disks are finite. So the group must at some point either refuse writes or risk acknowledged ones.

**Left to try.** Go on committing while the log itself, untrimmed, still reaches the absent side. That would put the wait off, and not end it. The log on the disk ends at the last batch of data, so it would first have to keep those entries through a restart.

**Test.** `TestFourCopiesThatAgreeTakeWritesWhileTheOutvotedOneIsDown` in `internal/core` is expected to fail.

**What a user would see.** A group refuses writes until that machine returns or an operator runs `keep`. If its leader changes meanwhile, it refuses reads too.

**What it takes, and how often.** Replicas have diverged, and every member of one side is down.
