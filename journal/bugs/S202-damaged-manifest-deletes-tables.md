# S202. One flipped bit in the manifest makes a start delete the sound tables

**State:** fixed.

**Found by** a model tester, who also suspected the third form below. The second was found while fixing the first.

**How it showed.** One bit was flipped in the middle of a stopped node's manifest. The next start deleted all 67 MB of tables, and its `damaged-group-*` held none of them.

**Cause.** In three places, data was deleted before anything had shown that it was not needed.

1. Pebble takes a damaged record for the manifest's end. It opens an older version, and deletes the newer tables as obsolete.
2. A start cleared the sections that a group's root did not name. With an older root, such a section may be the installed snapshot.
3. One group's snapshot could delete `damaged-data-*` to make room, though that holds every group's data.

**Fix.**

1. A start moves the unlisted tables to `unlisted-*` before Pebble can write, with a link to the manifest. If the log then shows every group to be whole, they are deleted. Otherwise the directory becomes `damaged-data-*`.
2. Sections are cleared only once the log has shown the root to be current.
3. While other groups lack their data too, a snapshot displaces only its own group's tables.

**Rejected.** Looking for sound records behind a bad one would miss a bit in the last record, and a manifest that is cut short. Linking all of `data/` aside would hold the healthy groups' old tables for as long as any group is lost.

**A failed attempt.** The third fix first kept the whole directory until every lost group had been offered a snapshot. `TestADiskOverHalfFullCanRebuild` failed: one group with no leader kept the others from being rebuilt.

**Cost.** A crash during a rebuild keeps the half-staged snapshot, and any half-written tables, until the rebuild ends or needs the room.
No command reads `damaged-data-*`: its manifest would first have to be mended, and it does not include the end of the log.

**Test.** In `internal/storage`, `TestNoBitOfTheManifestCostsATableThatIsNeeded` (at six of its ten places), `TestASnapshotThatTheManifestForgetsIsKept` and `TestOneGroupsSnapshotDoesNotDisplaceAnothersLastCopy` fail without the fix. The tester's script passes, also with one voter.
