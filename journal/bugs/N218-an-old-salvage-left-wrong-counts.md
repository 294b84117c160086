# N218. The counts that an older `salvage` left wrong are never mended

**State:** partly fixed.

**How it showed.** The fix of [O7](O7-salvaged-hash-miscounts.md) left it. That file also says why other collections are rightly not recounted.

**Cause.** `salvage` now recounts what it saves. Nothing recounted the data that an earlier one made.

**Fix.** `restore` recounts each group, with the same or another number of groups. So a backup that an old `salvage` made is mended as it is restored, and a running cluster is mended by a backup and a restore.
A record is changed only if its counts differ from its members, so sound data is restored as before.

**What is left** is a cluster that already runs on such data, and the hashes that `restore-groups` takes from such a backup. Nothing marks that data, so `HLEN` and `DBSIZE` would have to count everything, on every cluster.
A recount through the log, a part at a time while writes change the counts, was not tried.

**Cost.** `restore` reads each group once more, and holds some 100 bytes for each large collection. The time was not measured.

**Test.** `TestARestoreMendsTheCountsOfAnEarlierSalvage` in `internal/storage` fails without the fix. `TestARunningGroupCountsTheFieldsThatASpoiltHashHas` in `internal/kv` is expected to fail.
