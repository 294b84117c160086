# N213. A node whose clock was once ahead can still be accused after a reboot

**State:** open.

**How it showed.** [C7](C7-clock-once-ahead.md) lists it among its costs, by reading. Two attempts to stage it in the simulator, with a clock 30 s ahead, did not show it.

**Cause.** The peer remembers a count of syncs that the wrong clock made too high, and takes the lower one for a rollback.

**What was tried.** [A patch](../spikes/outlived-counts-after-a-reboot.patch) goes on disregarding the earlier process's counts after the reboot. The test then passes, but the patch's second test fails with "the old disk passes for current".
The two tests give the node the same disk and the same heartbeat. In one the count came from the process whose clock was ahead, and in the other from a later life of this log, which began at the same reading of a right clock. So `vouch` would accept a disk that is known to be old, and the patch was not merged.

**Left to try.** No rule on counts can tell the two apart. A witness would have to record and send the log's epoch with each count, which changes the heartbeat and the witness's file. That would also end [C20](C20-old-witness-accuses-a-mended-voter.md) only if the node knew which epochs came before its own, and a second `init` erases that.

**Test.** `TestAClockThatWasOnceAheadAccusesNobodyAfterAReboot` in `internal/guard`, since the simulator has no skips, is expected to fail.

**What a user would see.** Three sound nodes have no leader, and `vouch` refuses, until a fourth returns.

**What it takes, and how often.** A node ran with its clock ahead and was rebuilt. It reboots once real time has caught up, and a peer that was down all that while returns.
