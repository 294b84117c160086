# H852. A follower adds a new cluster's log to an old cluster's history

**State:** never released.

**Found by** reading the code.

**Cause.** We took `id_retention` for a setting that can change, and dropped every group's track if it had. That also dropped the births
by which another cluster is known. After a restore with another `id_retention`, the follower would have gone on in the old directory, and in time pruned the old history.

**Fix.** The settings of birth and the cluster's ID must match, as well as each group's birth.

**Test.** `TestAHistoryIsPrunedAndRefusesItsHoles` in `test/operations`.
