# O8. A second `backup` into one directory spoils a first that said "done"

**State:** fixed.

**How it showed.** Two commands found the directory empty at the same time. The later one was interrupted after the first had said "done", and had overwritten its files by then, so `restore` refused the backup.

**Cause.** The command checked that the directory was empty, surveyed the cluster, and only then wrote.

**Fix.** It claims the directory by making `IN-PROGRESS` there, which only one can do, and checks again that nothing else is there. The review of this fix found the same gap in `salvage`, which now claims its directory too (`TestSalvageKeepsABackupOutOfItsDirectory`).

**Cost.** A command that is killed leaves `IN-PROGRESS` in its unfinished backup.

**Test.** `TestABackupKeepsOutOfADirectoryThatAnotherHasTaken` in `admin/backup`.

**Review.** A model that did not write the fix read it, wrote the test, saw that fail without the fix, and ran the first reproduction again on real processes.
