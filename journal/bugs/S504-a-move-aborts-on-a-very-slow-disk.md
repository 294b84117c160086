# S504. A move aborts on a very slow disk

**State:** open, after an attempt that failed. The fix of [S405](S405-a-move-passes-deleted-keys.md) caused it. That fix stays, since S405 stopped a whole group on a disk a hundred times faster.

**How it showed.** A model tester moved 4 MB from a cold cache, with table reads of 200 ms. Four runs of five aborted with `it made no progress for 1m0s`. At 130 ms the move finished.
Before S405's fix none of three aborted, though two were unfinished after 80 s. Nothing is lost, and the slots stay where they were.

**Cause.** A scout reads up to 2 MiB before any parcel may go, and that is no progress to the mover. A second cause is only inferred from the abort's reason, `too few replicas ... have confirmed`:
a scout warms only the leader's cache, so the followers pack the same parcels much later.

**The attempt.** In [the patch](../spikes/scouts-on-slow-disks.patch), scouts begin at 128 KiB and double while they are prompt. On real processes both runs then aborted for the second reason.
So it also counts the followers' advance as progress. Both tests below then pass. But of six real runs two finished, one aborted, and three were unfinished after 200 s, on busy cores. We did not find out why, and a move that never ends is worse than one that aborts.

**Left to try.** Find what those three waited for. Have the followers scout too.

**Test.** `TestLookaheadsOnASlowDiskLeaveNoLongWaitForAMigrationBatch` and `TestAMoveWaitsForFollowersThatAreStillPacking` in `internal/mover` are expected to fail. They have no goroutine or clock.

The same tester found that scouts halve the pace of a move of many scattered slots on slow links: 14 s against 6.3 s, and 75 s against 38.5 s, once each. Each empty range counts as 128 deleted keys.

**What a user would see.** `move-slots` aborts for want of progress, and the slots stay where they were.

**What it takes, and how often.** The data is cold, and the disks take about 200 ms for each read.
