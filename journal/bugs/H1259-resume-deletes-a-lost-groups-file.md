# H1259. `backup --resume` deletes the only copy of a lost group's writes

**State:** fixed.

**Found by** a tester, which was a model, on real nodes of 0.5.0.

**How it showed.** A backup was interrupted after it had saved a group. That group was lost, and restored from the night before. `--resume --no-cut` deleted the saved file, copied the restored group in its place, and said "done". A counter was 0 in it, and had been 100 before the first run.

**Cause.** With no cut, a run looked only for the files of groups that were open. And of two files that serve a slot it took the one with the higher epoch, which a restore has although its data is older.

**Fix.** A run keeps the file of any group that an earlier run saved. A removed group's file is preferred to one whose epoch has leapt as a restore's does. The leap alone does not decide, since the lower claim may be that of a living group which has forgotten a move.

**Test.** `TestASlotIsNotTakenFromARestoreIfItsLostOwnerWasSaved` in `internal/admin/backup` failed without the preference. Only the tester's script covers the keeping of the file. It passes, also in the form that begins with a cut.
