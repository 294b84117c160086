# O1211. A late request of a killed backup spoils the finished one

**State:** fixed.

**Found by** a tester, which was a model.

**How it showed.** A backup with no cut was killed while a `PUT` was on its way. `--resume` finished it, and `verify` passed. The `PUT` then arrived, and the file no longer matched the manifest.

**Cause.** Each run wrote a group to the same name, with no condition. So did each try of a rewind, and the manifest was written in the same way.

**Fix.** In object storage each file of a group has a random number in its name, and the manifest is written only if there is none. [The design](../uploads.md) has the options.

**Cost.** 0.5.0 regroups such a backup when it restores it, which is slower. A late file stays in the prefix, and nothing reads it.

**Test.** `TestLateRequestsOfEarlierRunsLeaveAFinishedBackupAlone` in `test/operations` fails without either half of the fix.
