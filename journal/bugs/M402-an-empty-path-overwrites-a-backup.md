# M402. `salvage --out ""` overwrites the backup in the current directory

**State:** fixed.

**Found by** a model tester, on real processes. `9e828116` has it.

**How it showed.** With a shell variable that was not set, `salvage` replaced a backup's files with the rejected copy's, and exited with 0.

**Cause.** The test for emptiness passed over any error in listing the directory. An empty path cannot be listed, and yet a file's name that is joined to it means the current directory. So does `missing/..`.

**Fix.** The test cleans the path as the writes do, and passes over only a directory that does not exist. Every command also refuses an empty path for a directory that it needs.

**Cost.** A backup is refused in a directory that may be written and not listed.

**Test.** `TestSalvageOverwritesNoBackupUnderAnotherName` in `internal/admin/backup` failed without the fix with "salvage ended with <nil>". `TestAnEmptyPathIsNotTakenForTheCurrentDirectory` in `internal/cli` covers the flags. The tester's script showed the bug before, and not after.
