# L300. A leader with a full or stopped disk stays if the followers' syncs are slow

**State:** fixed.

**Found by** a model tester, on real processes. `9e828116` has it too.

**How it showed.** Two followers' syncs took 250 ms, under a trickle of writes. Once the leader's disk was full, every write that adds data got `OOM`, though four voters had room. Once it had stopped, every read got `TRYAGAIN`. Both lasted as long as the fault.

**Cause.** A leader handed over only to a majority whose disks had kept no write waiting for 200 ms. A busy disk with slow syncs never qualifies, so it counted as no better than a dead one.

**Fix.** `outworks` in `guard/slowdisks.go` compares each voter's disk with the leader's, by the count of syncs that heartbeats already carry. A full leader counts a disk that has room and goes on syncing, however late.
A leader whose disk has stalled for 3 s counts one that has caught up in the last second, or one that syncs while its own log does not.

A count of syncs alone would have been wrong, since a heavy command stalls every replica's data while all the logs go on. The lead would then go round.
The first form also handed over as soon as disks that had stopped together began to work, and the script `leader_all_disks_stalled` caught that. A disk must now have worked for a second.

**Cost.** A model tester measured it with followers whose syncs take 1.4 s. The full leader used to serve all 788 reads, while it refused writes. After the handover 20 of 44 were served, as on those disks with no full leader.
That handover can take 4 to 7 s and several terms, and once went by way of another full node.

With slow followers a stalled leader leaves after 3 s, and not after 1 s. One whose log works while its data is stuck still stays, if the disks that would replace it never once catch up.

**Test.** `TestALeaderWhoseDiskHasFailedHandsOverToSlowOnes` in `internal/sim`. `TestALeaderStaysWhenSlowDisksFailWithItsOwn` is the other side.
All four cases of the first failed without the fix. The tester's script no longer shows the bug with a full disk, a stalled one, or a dead voter.
