# S400. `/readyz`, `/status` and `/metrics` hang while a disk's metadata calls stall

**State:** fixed.

**Found by** a model tester, as a lead.

**How it showed.** One of three real nodes had its data on a file system whose `statfs`, or whose lookups and listings, never returned. Its `/readyz` and `/status` gave no answer.
`/healthz` would hang too once the node counted as sick, since it then takes its reason from the status. That was not staged.

**Cause.** The status measured the free space and the log's files in the caller's goroutine. [S23](S23-status-waits-for-the-manifest.md) had moved only Pebble's metrics out of it.

**Fix.** Both questions now go through one type, which waits until a question has been out for 200 ms and then gives the last answer. Later callers do not wait again.

**Cost.** None.

**Test.** `TestStatsDoNotWaitForAVolumeThatDescribesNothing` in `internal/storage` failed without the fix, with `Stats waits for the disk`. It passed 30 times with the race detector and 30 without.
On the real nodes `/readyz` now answers within 0.2 s, and says that the disk has stalled if writes stall too.
