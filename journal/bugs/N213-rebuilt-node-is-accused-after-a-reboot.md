# N213. A node whose clock was once ahead can still be accused after a reboot

**State:** open.

**How it showed.** [C7](C7-clock-once-ahead.md) lists it among its costs, by reading. Two attempts to stage it in the simulator, with a clock 30 s ahead, did not show it.

**Cause.** The peer remembers a count of syncs that the wrong clock made too high, and takes the lower one for a rollback.

**What was tried.** No fix was tried.

**Left to try.** Stage it first, with a clock that is still ahead of the time of the reboot.

**Test.** `TestAClockThatWasOnceAheadAccusesNobodyAfterAReboot` in `internal/guard`, since the simulator has no skips, is expected to fail.
