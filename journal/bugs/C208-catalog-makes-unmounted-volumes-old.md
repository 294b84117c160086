# C208. The catalog turns volumes that were only not mounted into old disks

**State:** fixed.

**Found by** a model tester, on real processes.

**How it showed.** Three voters of a group ran for six seconds on empty directories. With their volumes back the group waited, and `doctor` said that writes might be missing.

**Cause.** The catalog had kept four of its seven voters, and proved the empty runs. A node has one count of syncs, so that made each whole volume old.

**Fix.** The catalog does not prove an empty run while the node has other replicas and none of those has a leader.
Counts for each group, as the tester suggested, would change the seal and the heartbeat. So the limit of [C2](C2-known-old-disks-elect.md) stays: if another group of keys proves the run, or the node records a removal, its volume is old.

**Cost.** While a group has lost most of its disks, its emptied nodes do not count in the catalog either, just as if they were still down.

**Test.** `TestVolumesThatWereOnlyUnmountedAreNotMadeOldByTheCatalog`. Its first form passed without the fix, since the simulator's disks record no skips, so it also checks that the runs are not proved. In the tester's script the group now recovers by itself.
