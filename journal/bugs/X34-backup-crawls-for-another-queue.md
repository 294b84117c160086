# X34. A backup crawls for a queue that it has no part in

**State:** partly fixed.

**How it showed.** [The page on pacing](../backup-pacing.md) notes it. An outside test saw a backup of 9 MB take 70 s on starved cores.

**Cause.** The pacer gives way to the longest queue on any of its node's links, whichever line the backup takes.

**Fix.** A queue that is still there after the backup has crawled for 4 s, and has not grown, is not the backup's. The pacer then gives way only to what exceeds it (`node/foreignqueue.go`). That holds for links and for the disk.

**What is left.** Where requests give way, they keep a queue level whatever the backup takes, and it would starve them unseen. So the rule stops at a link that is full, and at queues of 100 ms.
To go further, the node would have to know which line the backup takes.

**An attempt that failed.** The backup can find out by trying: it speeds up each second, and drops back if the full links then carry less ([the patch](../spikes/backups-try-a-full-line.patch)).
In a model, a backup on another line then ran at its reader's 10 MB a second. But on a shared line of 10 MB a second it took 14 to 16% from requests that were already being shed, and not 1%. If the line's capacity wandered by 30%, it took over 95% in some seconds.
That is worse than the bug, so it was left out.

**Cost.** Beside such a queue, requests may wait up to its recent peak before the backup gives way.

**Test.** `TestABackupDoesNotCrawlForAQueueThatItHasNoPartIn` in `internal/node` was marked, and now demands 5 MB a second. It uses a model, and the fix was not shown on real processes. `TestABackupDoesNotCrawlForAFullLineThatItDoesNotTake` is expected to fail.

**What a user would see.** A backup runs at 128 KiB/s, which is a day and a half for 17 GB.

**What it takes, and how often.** One of its node's links is full, or has a standing queue of over 100 ms, though the backup takes another line. Or the node's disk keeps requests waiting for that long.
