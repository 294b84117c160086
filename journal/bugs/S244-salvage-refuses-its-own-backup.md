# S244. `salvage` refuses the cluster's own backup from after `restore-groups`

**State:** fixed. No release had it.

**Found by** a model tester, who tried to break the fix of [S204](S204-salvage-takes-another-clusters-backup.md).

**How it showed.** `salvage` wanted `--other-cluster` for a backup of the same cluster.

**Cause.** It knew a backup only by the birth of the copy's group, and a group that was given up is in no later backup.

**Fix.** A copy also records its cluster's ID, and a backup with that ID is taken.

**Cost.** None. A backup or a copy that an earlier release made has no ID, and is judged by the birth as before.

**Test.** `TestSalvageKnowsItsClustersBackupWithoutTheCopysGroup` in `internal/admin/backup` failed before the fix.
