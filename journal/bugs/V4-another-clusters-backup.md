# V4. `restore-groups` takes another cluster's backup

**State:** fixed.

**How it showed.** A model tester named the backup of another cluster, which had one group. The command succeeded, the cluster served the other's value, and the right backup then had "nothing to restore".

**Cause.** The check compared the births of the files at hand with those of the groups. A lost group has no birth, so it passed when it had compared nothing.

**Fix.** A manifest names its cluster's ID, in a field that older programs ignore. The command needs that ID to match, or else the birth of one living group. With neither it refuses.
Births alone would have made the operator fetch a living group's file every time, and would never do for a cluster of one group.

**Cost.** An older backup needs a living group's file beside it, or `--other-cluster`.

**Test.** `TestNoGroupIsRestoredWithoutEvidenceThatTheBackupIsOfItsCluster` in `test/operations`. The tester's script passes in both its forms.
