# L20. After a jump in delay, a campaign ends before its votes return

**State:** fixed.

**How it showed.** Case 2253 of `TestSchedules` failed at `bcfb09c`, after changes of timing had [drawn it anew](T3-simulator-passes-by-luck.md). The majority is n1 and n2, and n3 leads.

| Time | What happens |
| --- | --- |
| 30.05 s | All that n3 sends begins to be lost. |
| 30.30 s | The delay between n1 and n2 jumps from 0.5 ms to 290 ms. |
| 30.38 s | A write comes to each of them. They give up on n3 at 30.44 s. |
| 30.73 s | n1 stands in term 4. n2 votes for it at 31.02 s, so the vote is due at 31.31 s. |
| 31.20 s | n1 ends its campaign, after 465 ms of a round trip of 580 ms, and backs off. |
| 32.07 s | n1 begins again, and now needs a real pre-vote. It wins term 5 at 33.23 s. |
| 33.25 s | The write at n2 ends as `UNKNOWN`. That at n1 got `TRYAGAIN` at 33.21 s. |

**Cause.** `Election.Extend` fixed a round's deadline as the round began, at twice the estimated round trip and 150 ms. Just after a jump that estimate is
far too low, here about 160 ms. It rises while the candidate waits, but the deadline did not.

That is no regression. The staged test fails for 10 of 10 seeds both at `fb9de24` and at `bcfb09c`, and their elections end within 30 ms of each other.
The symptom first suggested [L7](L7-late-fall-misses-the-deadline.md), but this leader falls silent at once, and no write spends time on one that half works.

**Fix.** `Election.overdue` lets the deadline grow with the estimate. With it all 10 seeds pass, and elect their leader 1.8 to 2.0 s sooner.
It draws anew any case in which a campaign ran out of time after a round trip had grown. Case 2253 passes, but differs from 22.5 s on, so that is no evidence.

**Cost.** A campaign that cannot win lasts longer if a round trip grows meanwhile, but no longer than one that begins after the growth. That was not measured.

**Test.** `go test ./internal/sim -v -run JumpsDuringAFailover` was seen to fail without the fix, in all 10 cases.

**Review.** Nobody else has tried to break it yet.
