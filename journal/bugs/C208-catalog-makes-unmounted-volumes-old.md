# C208. The catalog turns volumes that were only not mounted into old disks

**State:** open.

**Found by** a model tester, on real processes.

**How it showed.** Three voters of a group ran for six seconds on empty directories. With their volumes back the group waited, and `doctor` said that writes might be missing.

**Cause.** The catalog had kept four of its seven voters, and proved the empty runs. A node has one count of syncs, so that made each whole volume old.

**What was tried.** The catalog did not prove an empty run while the node had other replicas and none of those had a leader ([the patch](../spikes/catalog-holds-back-empty-runs.patch)).
The tester's script then passed. But where the disks really were lost, the catalog was lost too ([C240](C240-restoring-a-group-costs-the-catalog.md)), so it was withdrawn.
Counts for each group, as the tester suggested, would change the seal and the heartbeat. That is left to try, and would also lift the limit of [C2](C2-known-old-disks-elect.md).

Having witnesses forget a run that only the catalog has proved would need no format. It was not built, since three such volumes and one lost disk could then roll the catalog back unnoticed.

**Way out.** Run `vouch --accept-loss` on those volumes, and start all five voters.

**Test.** `TestVolumesThatWereOnlyUnmountedAreNotMadeOldByTheCatalog` is expected to fail. Its first form passed without the fix, since the simulator's disks record no skips, so it also checks that the runs are not proved.

**What a user would see.** A group calls its right disks old, and waits for `vouch --accept-loss`.

**What it takes, and how often.** Three of its voters ran before their volumes were mounted, while the catalog kept its leader.
