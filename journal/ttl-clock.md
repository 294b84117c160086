# A clock for TTLs that counts elapsed time

## The problem

Up to level 5 a TTL became a date as it was written, and ended by the group's bounds on the date ([expiry](expiry.md)). Wall clocks decided it, and each rule that guarded them left a pair of runs which no node can tell apart:
a long outage or a jump ([K25](bugs/K25-three-clocks-jump-ahead.md)), a slow oscillator or a slew ([N200](bugs/N200-slewed-clocks-expire-keys.md)), a right step or a wrong one ([K400](bugs/K400-rebooted-voters-follow-two-slow-clocks.md)).
We wrote that no fix was possible. That is true of the date, and false of a TTL, which needs no date. An audit by a model pointed this out. It also showed the ordinary case: all clocks were rightly stepped by five minutes, and a new key with `PX 1000` was still there 10 s later.

## The design

- **An entry carries its leader's count:** the milliseconds since the last dated entry of the term before, and a margin. The group's TTL clock is the sum over terms. Each replica counts from when the last dated entry *reached* it.
  So the clock gains no more between two entries than has passed, whoever leads.
- **A count is the slowest of three things** (`guard/stopwatch.go`): the monotonic clock, the *rate* of the wall clock within 3%, and a majority's heartbeats.
- **A deadline is a date or a reading of that clock,** told apart by its sign bit. Data of level 5 is all dates, so the raise converts nothing.
- **A slot takes its clock along.** Each parcel gives the source's readings, and the target stores a lead and a floor for those slots. No record or field is rewritten.
- **A restore adds the time since the backup,** by the date, once. From level 7 no clock waits for a date that is still ahead ([K1051](bugs/K1051-ttls-stand-still-after-a-restore.md)).
- **The sweep stays in order of date.** A counted deadline is filed under an estimate. It only frees space, so an error costs a second visit, or a late one.

## Options

Only the last row and the second table were measured. The others were thought through, and not built.

| Option | Why it lost |
| --- | --- |
| Convert absolute deadlines to the new clock too, as the audit proposed | `EXPIREAT` would be late by every outage, and by 52 s in 30 days on an oscillator that is 20 ppm slow. `PEXPIRETIME` would not give back what was set, and `import` verifies by that. |
| Count on the monotonic clock alone | Half of all oscillators are fast. At 50 ppm a key of a day would go 4 s early with every clock right, which level 5 never did. |
| Run 0.1% slow to allow for that | A key of a day would be 86 s late. |
| A new leader takes the furthest count of any replica | It would add a leader's stop to a TTL that began after the stop. |
| Entries carry the clock's reading, and not a count | A restarted leader would have to take the reading from its own data, and so spread a spoilt one ([S21](bugs/S21-spoilt-clock-refuses-applied-writes.md)). |
| Rewrite deadlines as slots are copied | The two clocks may differ by more at the end of a move than at its start, and fields' deadlines are keys of a tree. |
| Date internal IDs by the new clock | They travel with slots, between clocks that may be hours apart. |
| Count a restart of all processes by the record beside the seal | That record may be a minute old, so it does not say when the last entry was made. |
| Delete the steady time, as the audit also proposed | With it switched off, 34 of the first 35 cases of `TestWallClocksThatJumpTogether` failed, and a jump of three clocks for two seconds deleted a key with `PXAT` for good. |

So **the steady time stays,** for absolute deadlines and request IDs, with `accept-clocks`. What it cannot tell apart is now [K600](bugs/K600-absolute-deadlines-follow-the-date.md).
Asking the time (`core/asktime.go`, most of `core/lives.go` and `guard/stopped.go`) serves only groups below level 6, and can go with the links of level 5.

## What it gained and cost

These are simulated.

| | Level 5 | Level 6 |
| --- | --- | --- |
| A key of 600 s, after a power cut of 1 s from which the clocks return an hour ahead | Gone | There |
| A new key of 1 s, after all clocks step 5 minutes ahead | 5 minutes late | Under 10 ms late |
| What a TTL adds to a write's latency | One one-way delay | Nothing ([X44](bugs/X44-life-in-a-slow-failover.md)) |
| Lateness on quick links | 34 ms, or 4 with leases | About 4 ms |
| What a failover adds to a TTL | Nothing | About 4 ms on quick links, and one and a half round trips in general |
| What an outage of the whole group adds | Nothing | Its length, and up to 5 s |
| What a move adds | Nothing | Its pause |
| An idle group that holds deadlines | Logs nothing | Logs an entry every 5 s |

An entry is 3 to 8 bytes longer, and a counted deadline 4. The write path gains no allocation, and sorts the voters' counts once for each heartbeat. A hash with TTLs does up to two more searches of its tree for each count of its fields.

Processor time for each request, summed over three nodes, in microseconds. One group on three shared cores of a busy machine, with its data in memory, and `redis-benchmark -c 50 -n 100000 -r 20000` at a follower. The builds took turns, four times each.

| Build | `SET` | `SET ... PX 600000` |
| --- | --- | --- |
| 0.4.0 | 66 (62 to 90) | 81 (67 to 93) |
| Just before the change | 67 (58 to 80) | 77 (75 to 78) |
| With it (`735c3fde`) | 72 (70 to 77) | 75 (72 to 83) |

Those are medians and ranges. The ranges overlap, so this shows neither a gain nor a loss, and cannot rule out a cost of a tenth for a plain `SET`.

## Wrong guesses

- **That an entry every 5 s bounds the loss well enough.** A node that had restarted since the last entry was elected, and three failovers of an idle group cost 3 s. A member's restart now makes the leader log its count, and they cost 17 ms.
- **That `PEXPIRETIME` could go by the earliest date.** It was then up to minutes before the true end. It goes by the latest, and is revised only when it is out by 50 ms. It can still be early just after both of a leader's clocks have stopped, though the key is not.
- **That each kind of restore could be tested alone.** A restore into another number of groups also passes through the plain one, which then took the time since the backup out again. `TestARestoreCountsTheTimeSinceItsBackup` found that on real processes.
- **That a follower could read by its own count.** It is behind by however late the last entry came. The promise check caught a `PTTL` that gave more than was left. The leader's answer to a follower's round of reads now carries its count.
- **That no slew can matter.** The new random test had most oscillators run 2% fast while the wall clocks were slewed ahead, and a key went 13 ms early. No clock in such a group is right, and the manual says so.

## How it was checked

`TestRelativeTTLsKeepTrueTime` steps and slews any share of the clocks, cuts the power and moves slots. It allows no early end, and no lateness for a step. Its first 100 cases saw 5,222 TTLs end through 2,895 moves.
`TestCountedDeadlinesAnswerAsDatesDo` compares random commands on keys and fields with level 5. The promise check has a schedule of wrong clocks on real processes.

A model tester ran about 27,000 commands of both kinds of TTL on real processes, through moves, restores, steps and `finalize`, and found [K603](bugs/K603-restore-groups-after-a-step.md). Three things that it saw remain.
A backup that is taken under clocks five minutes ahead, and restored under right ones, counts no time since. A move out of a restored group aborts after the clocks have stepped back, as in 0.4.0. `import --verify-only` from another Holdfast reports other deadlines once that has moved the slot.
