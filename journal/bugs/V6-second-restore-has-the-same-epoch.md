# V6. A second `restore-groups` says "done", and its slots stay unserved

**State:** fixed.

**How it showed.** A model tester lost a group that had itself been restored, and restored it within seconds. In 4 of 12 tries most nodes then answered `TRYAGAIN` for its slots, and `doctor` was silent.

**Cause.** The new claim's epoch was a leap beyond the latest that the command could find. The first restore's claim was lost with its group, and an emptied node had no hint of it, so both claims got one epoch.

**Fix.** The epoch is at least 2^30 times the register's latest revision of a group. Giving a group up raises that revision, and the catalog keeps it. Merging all nodes' hints would not do, since all may be lost.

**Cost.** None.

**Test.** `TestASecondRestoreHasALaterEpochThanTheFirst` in `internal/admin/backup`. The tester's script passes, with seven restores in a row.
