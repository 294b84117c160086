# N218. The counts that an older `salvage` left wrong are never mended

**State:** partly fixed.

**How it showed.** The fix of [O7](O7-salvaged-hash-miscounts.md) left it. That file also says why other collections are rightly not recounted.

**Cause.** `salvage` now recounts what it saves. Nothing recounted the data that an earlier one made.

**Fix.** `restore` recounts each group, with the same or another number of groups. So a backup that an old `salvage` made is mended as it is restored, and a running cluster is mended by a backup and a restore.
A record is changed only if its counts differ from its members, so sound data is restored as before.

`restore-groups` recounts too. It reads a file only once, so it sends the records of large hashes last.

**What is left** is a cluster that already runs on such data. Nothing marks that data, so a cure must count everything, on every cluster.

**The attempt was not kept.** [A patch](../spikes/recount-through-the-log.patch) has each group that is raised to level 5 count a thousand pairs in each sweep, and follow the writes that change what it has counted. It mended the counts in a unit test, under writes and restarts.
On a real store, 300,000 keys of 1 KB took 301 entries and 0.8 s, and the longest entry 11 ms, with the data in the page cache. So its speed is no obstacle.
But by reading it has three holes: a hash that moves before its turn stays wrong, a `salvage` during the recount leaves stale tallies that then spoil right counts, and a step is not bounded in bytes.
Any such slip rewrites counts, or deletes a hash, in every cluster that upgrades, to mend two counts in the few that an old `salvage` has served. Those have a backup and a restore. The cure was judged worse than the bug; this is no proof that none is possible.

**Cost.** `restore` reads each group once more. It and `restore-groups` hold some 100 bytes for each large collection. The time was not measured.

**Test.** `TestARestoreMendsTheCountsOfAnEarlierSalvage` in `internal/storage` fails without the fix. So did `TestRestoringOneGroupMendsTheCountsOfAnEarlierSalvage` in `internal/kv`, with `["HLEN" "{t}spoilt"]: got 1089, want 989`.
`TestARunningGroupCountsTheFieldsThatASpoiltHashHas` is expected to fail.
