# H1257. `restore-groups --other-cluster` and its mend delete a healthy group's only copy of a slot

**State:** fixed.

**Found by** a tester, which was a model, on real nodes of 0.5.0.

**How it showed.** A cluster had been restored from a backup whose own cluster had once moved a slot. It moved that slot too, and lost the target just after the release. `restore-groups --other-cluster` took the slot from the old backup.
The mend that it advised then erased the source's copy, and its trial had listed no deletion. A counter went from 100 back to 0.

**Cause.** A backup's claim counted as later than the release if its epoch was as high. But a restore begins the epochs again, so those of two clusters cannot be compared.

**Fix.** `--other-cluster` now only waives the refusal. The check is still made, and a backup that fails it has no claim that counts as later, in `salvage` too. The released copy then stays.
A mend also names each released copy that it erases.

**Cost.** A backup of this cluster that does not show so is taken for older too. It is left as it is, so nothing is lost.

**Tests.** `TestAnotherClustersEpochsMakeNoBackupLaterThanAReleasedCopy` in `internal/admin/backup` failed with the rule taken out. `TestAMendPrefersAnAdoptedCopyToTheReleasedOne` also reads what the operator is told, which was not run without the fix. The tester's script passes; one run of two could not stage its move.
