# K1051. After some restores no relative TTL ever ends

**State:** fixed.

**Found by** two testers, which were models, on real processes of 0.5.0.

**How it showed.** In a restored cluster, `SET lock v NX PX 1000` still had a `PTTL` of 1000 after 15 s. It took a restore into another number of groups, of one of two kinds of backup.
One was of a cluster that had itself been restored so, and had a group with no write since. Its keys would have ended in 2084. The other was taken while a wall clock was ahead, and its TTLs stood still for as long as that clock was wrong by.

**Cause.** A restored slot's clock stands at its reading until the date passes that of the backup. That is meant to cost milliseconds, and nothing bounded it. New TTLs count on the same clock.
In the first case the date was also wrong: a regrouped clock reads zero until its first dated entry, and the backup took the whole date for a distance from that.

**Fix.**

- A backup of a clock that has yet to run keeps the date of the earlier backup. That needs no level.
- From level 7, the first dated entry of a restored group restarts every clock that would wait for over a second. So does the raise to level 7, which mends clusters that 0.5.0 restored.
  The clock goes on from the latest that the group's own may read, and no deadline was set from a later one, so no TTL is shortened.
- Keys that were set meanwhile have expiry entries at the far date, and would read as gone but never be freed. The sweep passes once over those entries, a batch at a time.

**Options.**

| Option | Why it lost |
| --- | --- |
| Count the time since such a backup by its earliest date, as the tester proposed | If one voter's clock was ahead and another's behind, that ends TTLs early by the second's error. We count only the time that has surely passed. |
| Work out the lead when `restore` runs | Each node restores by itself, and all must get the same bytes. |
| File all the keys anew in the entry that raises the level | It is unbounded work in one batch, on every replica at once. |

**A wrong guess.** `restore-tags` opens a backup at its earliest group's date, which can be hours before another group's. The first version restarted the clocks there too, and so would have left out live keys as expired. `StayAtBackup` keeps them waiting.

**What remains** is [K1056](K1056-a-restore-counts-too-little-time.md): the TTLs that such a backup holds still end late.

**Cost.** One comparison for each entry, and three more numbers in the state.

**Tests.** `TestTTLsRunAfterTwoRegroupings`, `TestTTLsRunAfterTheRestoreOfABackupWhoseClockWasAhead`, `TestTheRaiseRestartsClocksThatStandStillAndFreesTheirKeys` and `TestAnExcerptKeepsTheDeadlinesOfALaterGroup`, in `internal/kv`.
