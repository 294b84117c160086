# K1052. A field's TTL loses all of its group's idle time in a rolling restart

**State:** fixed.

**Found by** a tester, which was a model, on real processes of 0.5.0.

**How it showed.** A small hash had one field with a TTL of 150 s and one with none, and its group had no other TTL. After a rolling restart the field ended 60 s late.

**Cause.** An idle leader logs its count of elapsed time only if the group may hold a deadline, and it took an empty index of expiries to mean none. Such a hash has no entry there. The next leader counted from its own start.

**Fix.** The state says whether the group has surely never stored a hash with TTLs on its fields. Only a group that gets its first key at level 7 can be sure, and one that a restore of level 7 regroups. Any other group counts whenever it has keys, so the fix needs no `finalize`.
An entry that only sets the lag of request IDs also put the next count off by 5 s, and no longer does.

**Options.**

| Option | Why it lost |
| --- | --- |
| Give such a hash an expiry entry, from level 7 | It helps neither before `finalize`, nor for the hashes that are stored already. |
| Count in every group that has keys | It is one line, and we tried it. No group would ever be idle, the catalog included. Two tests of `internal/core` failed with it, `TestAFounderTakesNoStraysIDWhileItsCatalogIsBorn` and the script `members_paused_founder`, and we did not trace why. With only the test of keys changed, the first passes. The script then fails a claim of time: a removed node, long paused, has not heard of its removal within 5 s. |

**Cost.** An idle group that has keys, and was begun before level 7, logs a small entry every 5 s. Any group with a TTL did already.

**Tests.** `TestAFieldsTTLOutlastsARollingRestartOfAnIdleGroup` in `internal/core`, `TestAGroupCountsForTheTTLOfOneFieldWhereverThatGoes` in `internal/kv`, and `TestSettingTheLagPutsOffNoCount` in `internal/apply`.
