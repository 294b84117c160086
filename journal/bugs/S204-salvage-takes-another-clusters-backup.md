# S204. `salvage` takes another cluster's backup, and loses the copy's keys

**State:** fixed.

**Found by** a model tester.

**How it showed.** `salvage` was given a copy from a cluster of two groups, and the backup of one with four. It said "done", and `verify` said "whole". The result had none of the copy's values, and lacked a quarter of all keys.

**Cause.** Nothing was compared. A group that has never moved a slot has no record of its slots, and they were worked out from the backup's number of groups.

**Fix.** The backup must have a file of the copy's group, with the copy's birth. A missing or unreadable file is no agreement. `--other-cluster` overrules that, as it does for `restore-groups`, since a restored cluster has other births than its backup.
A copy now also records how many groups its cluster was founded with, and nothing overrules a difference in that.

**Cost.** A backup from before the group was added needs `--other-cluster` too. A copy from below level 3 has no birth, and is taken as before.

**Test.** `TestSalvageRefusesTheBackupOfAnotherCluster` in `internal/admin/backup` fails with the check taken out. The tester's script and its control pass.
