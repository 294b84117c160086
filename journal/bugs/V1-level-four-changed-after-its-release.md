# V1. Level 4 was changed after its release

**State:** never released.

**How it showed.** The model that prepared level 5 compared `test/formats/testdata/level-4` with the files of `9e828116`, and they differed. On real processes, a hash with a field's TTL that the release had stored
could not be read after an upgrade, and the replicas of a mixed group came to differ.

**Cause.** The work that followed `9e828116` took level 4 for unpublished, recorded it again, and pinned its own digest. But `9e828116` became the release. Three things had changed:

- The rows of a hash with expiring fields had another layout, with no mark to tell the two apart ([U9](U9-expired-fields-count-as-work.md)).
- The sweep freed such a hash's fields, and `WATCH` counted them differently.
- An empty pop under `ONCE` stored a record, and the origin relied on that record to give its null at once ([P30](P30-empty-pop-in-a-failover.md)).
  The recorded commands have no such pop, so only reading the whole difference in `kv` and `entry` found this one.

**Fix.** Level 4's recorded files are those of `9e828116` again, and their digest is pinned. The second layout is gone. The sweep, the mark and the record of a pop begin at level 5.

A node outside a group does not know the group's level, so the leader says that a null is final by a new outcome, `foundNothing`.
Choosing the mark by level is not enough either: a count of expired fields from before `finalize` can equal a count of live ones after it, and hide an expiry. The new count is therefore negative.

**Cost.** Until `finalize`, U9 and P30 are as in the release. After it, a part of U9 stays open.

**Test.** `TestFieldTTLsAndEmptyPopsAreStoredAsTheLastReleaseStoresThem` in `test/operations` runs beside the real release. `test/formats`, `TestWatchSeesAFieldExpireWhileTheGroupIsRaised` and
`TestAPopOfTheFourthLevelGivesNoNullWhileACopyIsLate` hold the parts.
