# X34. A backup crawls for a queue that it has no part in

**State:** open.

**How it showed.** [The page on pacing](../backup-pacing.md) notes it. An outside test saw a backup of 9 MB take 70 s on starved cores.

**Cause.** The pacer gives way to the longest queue on any of its node's links, whichever line the backup takes.

**What was tried.** Nothing was tried.

**Left to try.** Raise the rate again if cutting it has not shortened the queue.

**Test.** `TestABackupDoesNotCrawlForAQueueThatItHasNoPartIn` in `internal/node` is expected to fail.
