# N218. The counts that an older `salvage` left wrong are never mended

**State:** partly fixed.

**How it showed.** The fix of [O7](O7-salvaged-hash-miscounts.md) left it. That file also says why other collections are rightly not recounted.

**Cause.** `salvage` now recounts what it saves. Nothing recounted the data that an earlier one made.

**Fix.** `restore` recounts each group, with the same or another number of groups. So a backup that an old `salvage` made is mended as it is restored, and a running cluster is mended by a backup and a restore.
A record is changed only if its counts differ from its members, so sound data is restored as before.

`restore-groups` recounts too. It reads a file only once, so it sends the records of large hashes last.

**Second fix, for a cluster that runs on such data.** Each comparison of stored data also audits the counts of the view that it digests (`kv/audit.go`). A write changes a count by just what it adds or removes, so an excess
stays the same whatever is written afterwards. From level 5 the leader logs that excess, once a majority share its digest, and every replica subtracts it (`kv/correction.go`). Sound data needs no entry, so a slip cannot reach every cluster.

The entry does nothing if a flush, a move, a mend, a comparison or another correction has come since the audit. A hash that has moved is found by its new group. One entry takes 256 hashes, and a full one is followed by another comparison.
A hash that was meanwhile given its first TTL, and kept its members ([X49](X49-commands-that-are-always-refused.md)), is corrected too.

**The first attempt at that was not kept.** [A patch](../spikes/recount-through-the-log.patch) has each group that is raised to level 5 count a thousand pairs in each sweep, and follow the writes that change what it has counted.
On a real store, 300,000 keys of 1 KB took 301 entries and 0.8 s. But by reading it had three holes: a hash that moves before its turn stays wrong, a `salvage` during the recount leaves stale tallies, and a step is not bounded in bytes.
It also read all the data of every cluster on its state machines, deleted keys included ([S405](S405-a-move-passes-deleted-keys.md)).

**What is left, for which no fix is possible.** The counts are wrong until the group has been compared and is at level 5. A group now starts a comparison on being raised, where it used to wait for up to a day. Every replica notes the need, so it outlasts a change of leader
(`TestAGroupCorrectsItsCountsOnBeingRaised`, which failed before). A model tester found that a move in that time left both groups wrong, so for a day each move asks for another comparison (`TestAMoveSoonAfterARaiseLeavesNoWrongCount`).
The note is in memory: if the next leader has restarted since the raise, the daily comparison or `holdfast compare` does it.
Nothing marks spoilt data, so only reading all of it tells it from sound data. Until then a node could only refuse `DBSIZE`, and `HLEN` of every large hash, in every cluster that upgrades. Below level 5 a replica of the last release
may apply any entry, and every replica must record the same reply as that one.

**Cost.** `restore` reads each group once more. It and `restore-groups` hold some 100 bytes for each large collection. A comparison decodes each record's header, takes 128 KiB, and reads again the slots whose members do not add up. None of this was timed.

**Test.** `TestARestoreMendsTheCountsOfAnEarlierSalvage` in `internal/storage` fails without the first fix. So did `TestRestoringOneGroupMendsTheCountsOfAnEarlierSalvage` in `internal/kv`, with `["HLEN" "{t}spoilt"]: got 1089, want 989`.
Without the second, `TestARunningGroupCorrectsTheCountsOfAnEarlierSalvage` in `internal/core` failed with `n1 answered ["HLEN" "h0"] with ":200\r\n", want ":199\r\n"`. It also marks what is left.
`TestALeaderThatAloneLacksAFieldCorrectsNoCount` failed without the wait for a majority, and three tests of `kv/correction_test.go` without the check that a correction is current. All are deterministic, and ran three times, once under the race detector.
Five real nodes ran a build whose `HDEL` and `DEL` left the counts alone. `holdfast compare` put both right, and the replicas agreed after all were killed. No real `salvage` of an older release was run.

**What a user would see.** `HLEN` and `DBSIZE` count fields and keys that are gone.

**What it takes, and how often.** The data was once salvaged from a damaged copy, by a release before `9e828116`. It lasts until `finalize`, and the comparison that each group then starts. No fix is possible for that.
