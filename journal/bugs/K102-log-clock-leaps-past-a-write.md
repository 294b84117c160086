# K102. When the log's clock leaps ahead, plain writes that are under way fail

**State:** open.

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

**Fix.** None has been tried. These were considered, and none is both small and safe.

- *A new ID after the refusal.* One replica's refusal does not prove that the others refused (S21), and an earlier attempt may have been applied before the leap. The write could run twice.
- *Dating by the latest bound.* That outlasts this leap. But the bound falls when clocks that were ahead are mended, and writes are then refused as dated ahead.
- *Letting the log's clock catch up in steps,* of well under a minute in the time that a write may take. This looks best, since an earliest bound may always be lower. But keys would expire late meanwhile, also after every long power cut
  unless that is told apart, and entries would be dated differently in many schedules.

**Cost.** None yet.

**Test.** `go test ./internal/core -v -run OutlastALeap` is marked as expected to fail, and shows the bug: 9 of 240 writes fail, on links of 40 ms. It fails as usual if one of those was applied, or if the next write is not served.
Case 761 is marked too, until this is fixed or the case is [drawn anew](T3-simulator-passes-by-luck.md).

**Review.** There is no fix to review. A model made the trace.
