# H1259. `backup --resume` deletes the only copy of a lost group's writes

**State:** fixed.

**Found by** a tester, which was a model, on real nodes of 0.5.0.

**How it showed.** A backup was interrupted after it had saved a group. That group was lost, and restored from the night before. `--resume --no-cut` deleted the saved file, copied the restored group in its place, and said "done". A counter was 0 in it, and had been 100 before the first run.

**Cause.** With no cut, a run looked only for the files of groups that were open. And of two files that serve a slot it took the one with the higher epoch, which a restore has although its data is older.

**Fix.** A run keeps the file of any group that an earlier run saved. The backup's plan records the register's revision at its start. A restore after that gives epochs above that revision's, and any file with a lower claim is preferred to such a one.
A lower claim does not win over an earlier restore, since it may be that of a living group which has forgotten a move.

**Two faults in the first fix,** which a second tester found. It preferred the earlier file only if that file's own group had been removed, so a slot that moved on before the loss was still taken from the restore.
And a 503 from the store passed for a damaged file, which was then deleted. A saved file is now given up only if it is missing, or has been read whole and has another checksum.

**Tests.** `TestASlotIsNotTakenFromARestoreSinceTheBackupBegan` and `TestASavedFileIsNotGivenUpForAFailureToReadIt` in `internal/admin/backup`. An earlier form of the first failed without the preference, and the second was not run without its fix.
Only the testers' scripts cover the keeping of a removed group's file. All four forms showed the bug, and pass now.
