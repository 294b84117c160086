# S405. Moving a slot whose keys were just deleted stops its group

**State:** partly fixed.

**Found by** a model tester, on real processes. The release has it too.

**How it showed.** 120,000 keys of one slot were deleted, and `move-slots` followed at once, with a cold cache and disk reads of 2 ms. Requests for the group's other slots got `UNKNOWN` or `TRYAGAIN` for 6 to over 15 s. Nothing was lost.

**Cause,** by reading. A parcel's budget counts the pairs that a scan yields, and not the deleted keys that it passes. Every replica packs on its state machine. It is [S11](S11-deleted-fields-hold-a-group.md) in a move, with the disk's delay added.

**Fix.** Replicas drop deleted keys at different times and must pack alike, so a scan cannot just give up. Instead the leader scouts ahead of the parcels, in a lane of the cold reads, and finds a *horizon*: the key after about
1,000 deleted ones or 2 MiB of live ones (`keyspace/horizon.go`). From level 5 each step names a horizon, at which every replica stops. The mover keeps at most two stretches ahead of the target (`mover/horizon.go`).
Any horizon is safe, since a parcel may end anywhere.

The first draft kept its window of parcels full, and seven of eight were then empty. After a parcel has met its horizon, they go one at a time.

| Other options | Why not |
| --- | --- |
| Note the runs of deleted keys first, as [S11](S11-deleted-fields-hold-a-group.md)'s reads do | Only the leader would gain, and one live key in thirty leaves no run to note. |
| Compact the slots' ranges first | Every replica would have to finish before the first step, and to have room for it. |

**What is left.** Before `finalize` a step cannot name a horizon, since the last release must be able to apply it. The release of the slots has none either, which matters only if the target is flushed just then.
A follower that has kept more deleted keys than its leader passes them all, which holds only its own state machine.

**Cost.** The leader reads the slots once more, which also warms its cache. A move takes one round of both logs for each thousand deleted keys.

**Test.** The tester's script, run twice on real processes, lost no request. The slowest took 0.38 s, beside other tests on two cores, and the move 16 s. With no horizon, `TestASmallMigrationBatchPassesFewDeletedKeys` in `internal/storage` fails with
`parcel 0, of 4 KiB, took 303273 comparisons`. `TestAMigrationBatchWithNoHorizonPassesFewDeletedKeys` marks that for level 4. `TestNoMigrationBatchReachesBeyondTwoStretches` in `internal/mover` and `TestAScannedMoveOutlastsItsLeader` in `internal/core` failed without it too.
They are deterministic, and ran three times, once under the race detector. Twelve schedules of `TestSlotsMoveAmongFaults` also passed with scouts turned on, which they are not in the sweeps.

**What a user would see.** A group serves nothing for seconds during a move of slots.

**What it takes, and how often.** Only before `finalize`. Very many keys of those slots were deleted just before, and have yet to be compacted away. With 120,000 cold keys and disk reads of 2 ms, it lasted for over 15 s. Let some time pass between a mass deletion and a move.
