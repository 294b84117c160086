# I600. The import copies the wrong database of a Valkey cluster, and says `Verified`

**State:** fixed.

**Found by** a model that tried 0.4.0 as a user.

**How it showed.** With `--database 1`, one key of 1,000 arrived, with the value that it had in database 0. The import exited with 0.

**Cause.** The scan selected the database, but the cluster client that read the values did not. A key that was listed and then read as absent looked like one that had just been deleted, and nothing compared the totals.

**Fix.** Every connection selects the database. A pass verifies only if it has read as many keys as the source counts, and a file must hold as many as it states. Keys that an abandoned migration has stranded are also looked for directly. See [import-fails-closed](../import-fails-closed.md).

**Cost.** Two more `INFO`s for each primary. If the counts differ at first, a second's wait, and a scan of a replica's primary.

**Test.** `TestImport/a_numbered_database_of_a_cluster`, `verifies_no_pass_that_overlooks_a_key`, `verifies_no_cluster_that_hides_a_key` and `finds_keys_on_a_node_that_has_no_slot_yet` in `test/importing`.

**Limit.** Keys that expire during a pass explain a difference in the counts. So a source whose scan hides keys that have TTLs is caught only if it hides more than expire meanwhile.
