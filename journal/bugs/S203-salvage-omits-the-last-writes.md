# S203. `salvage` leaves out the last acknowledged writes, and names none

**State:** fixed.

**Found by** a model tester.

**How it showed.** A lone voter met a value that had changed in memory, and set its data aside. `salvage` named that one value. The restored cluster also lacked all 300 keys that had been written since the last flush.

**Cause.** A write is acknowledged once it is in the log, and reaches a table much later. The copy held only the tables, and the node then trimmed its log as usual.

**Fix.** Each copy now has a file `SEQUEL`, with the rest of the group's log and the two settings that are needed to apply it. The log is not trimmed between the finding and the copy.
`salvage` applies those entries in memory with the replicas' own executor, and still only reads the copy. Earlier releases ignore the file, so it needs no level.

- A log on disk does not say whether its last entries were committed, so all are applied. One that was not is a write whose client never had an answer from that leader.
- A write may have depended on a value that is now skipped. A request stays within its slot, so `salvage` names each key that the entries change in a slot with a skipped value.
- If the copy was made by an earlier release, `salvage` says that it lacks any later writes. If the file is damaged, or an entry cannot be applied, it fails and says how to go on without them.

**A wrong first draft** corrected the counts of all collections before it applied the log. That would have spoilt a collection of which a move had copied only half. Now only damaged slots are corrected beforehand.

**A full disk.** A model tester suspected that the file could keep damaged data from being set aside. It may use the reserve, against which entries count until they are in a batch.
On a disk with no byte left it waits for room, as the flush and the checkpoint before it do. `TestDamagedDataIsSetAsideWithinTheReserve` tries both with a short log, and passed with no change.

**Cost.** A copy takes the space of those entries, usually under 64 MB. `salvage` reads the copy five times and not twice, and holds its changes in memory, up to 3 GiB.

**Test.** `TestACopyHasTheEntriesThatItsTablesLack` in `internal/storage`, and `TestSalvageHasTheWritesThatWereOnlyInTheLog` and `TestSalvageIsNotSilentAboutALogThatIsDamagedOrMissing` in `internal/admin/backup`, fail with the fix taken out. The tester's script now finds all 300 keys.
