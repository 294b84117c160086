# K102. When the log's clock leaps ahead, plain writes that are under way fail

**State:** fixed.

**How it showed.** At `012f8aa` and `8e19aa2`, case 761 of `TestSchedulesFromOlderLevels` fails: a plain write to a connected majority gets `UNKNOWN the write was dated over a minute from one
replica's clock`. Every wall clock is right. The write is not applied, and nothing is lost or runs twice.

**Cause.** The origin dated the write rightly by its group's time, and that time then leapt.

| Time | What happens |
| --- | --- |
| 8.3 to 128.3 s | All running nodes freeze, monotonic clocks included. The group then holds to a [steady time](K25-three-clocks-jump-ahead.md) that is 120 s behind. `n4` is down, and its monotonic clock runs on |
| Until 145.28 s | `n4` is no voter, so its steady time counts for nothing. Later freezes leave that 9 s behind |
| 145.276 s | `n6` dates the write 24.98 s, by the group's earliest bound. It knows that the time may be 120 s later |
| 145.285 s | `n4` is promoted. Within 2 ms the four other voters follow its steady time (`Clock.settle`), and so move on by 111 s |
| Soon after | The write is logged under the new time. An internal ID is honoured for a minute, so it has expired |

The fault is older than `3f89889`, where the staged test fails 9 of 240 writes too, with `TRYAGAIN`. Two later changes touch this case. [S21](S21-spoilt-clock-refuses-applied-writes.md) made the reply `UNKNOWN`,
so a client can no longer tell that a retry is safe. And `n4` kept its steady time through its crashes only by the record beside the seal: with `RecallSteady` taken out, no voter follows it, and the case passes.
The first guess was an origin whose estimate is stale, as in [A5](A5-stale-date-refuses-writes.md), [K60](K60-restarted-leader-refuses-writes.md) and [Q2](Q2-slow-clock-after-restart.md). But the leader's estimate was as far behind as `n6`'s.

By reading, any leap of the earliest bound by over a minute does the same, as when a right clock joins a bare majority that has a slow one. That was not staged.

**A leap spreads from group to group.** At `d1623d5`, case 741 of `TestSchedulesWithACatalog` fails in the same way. A node has one steady time for all its replicas, so it carries a leap into its other groups.

| Time | What happens |
| --- | --- |
| 13.3 to 1213.3 s | All running nodes freeze. The groups then hold to a steady time that is 1,200 s behind |
| 1225.19 s | `n5` and `n6` have lost power, and with it their steady times. They are a majority of group 1, which goes by their wall clocks. Its third voter, `n4`, follows |
| 1228.571 s | `n3` dates a write to group 2 at 28.569 s. The leader, `n7`, dates its own at 28.568 s. The link between them takes 290 ms |
| 1228.78 s | `n8` hears `n4` as a fellow voter of the catalog, and follows its steady time (`Clock.settle`). `n7` follows `n8`, and by 1228.79 s group 2 has moved on by 1,200 s |
| 1228.86 s | The write is logged as entry 110. All three replicas refuse it, as they do entry 108, a transaction that `n7` dated just before the leap |
| 1228.88 s | The next writes at `n3` and `n7` have the new date, and are served |

The catalog is new, and is the path that this leap took. If its voters do not follow each other there, the leap comes 0.45 s later and the case passes. So it is one more path, and whether it makes the bug more frequent was not counted.
The fault does not need it. The code that keeps the time and dates writes is as at `fb9de24`, which has no catalog. There the staged test was run once with two groups of three that share one voter,
and the returning node in only the second: 10 of 240 writes to the first group failed.

**Fix.** New writes take the later time at once, and the earliest bound makes a leap of over 30 s only when the old ones have ended (`guard/leap.go`). The latest bound already covers the new dates.
The wait is 4 s, or as long as the bounds had been wide if that is less. Since the fix of [N217](N217-a-jump-spreads-to-later-clocks.md), a leap also does not spread from group to group. These options lost:

- *A new ID after the refusal.* One replica's refusal does not prove that the others refused (S21), and an earlier attempt may have been applied before the leap. The write could run twice.
- *Dating by the latest bound.* That outlasts this leap. But the bound falls when clocks that were ahead are mended, and writes are then refused as dated ahead.
- *Letting the log's clock catch up in steps,* of well under a minute in the time that a write may take. This looks best, since an earliest bound may always be lower. But keys would expire late meanwhile, also after every long power cut
  unless that is told apart, and entries would be dated differently in many schedules.

**Cost.** Keys that were late already stay for up to 4 s more.

**Test.** `TestWritesThatAreUnderWayOutlastALeapOfTheLogsClock` in `internal/core`. Without the fix, 9 of its 240 writes fail.
