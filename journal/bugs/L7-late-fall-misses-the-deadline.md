# L7. A leader that falls late makes a write miss its deadline

**State:** open.

**How it showed.** In one of 10,000 simulated schedules at `f3c4fdb`, a write was lost on a gray link to a leader outside the majority. That leader
fell a second later, and the write ended as `UNKNOWN`. The [independent check](../../docs/promises.md) showed it on real processes at `d83d34c`, on links of up to 250 ms.

**Cause.** On links of 290 ms a failover takes 2.7 to 2.8 s of the 3 s that a write has. Any time that the write has spent on a leader that half works
comes on top.

Until it was drawn anew, which is no cure, case 4825 of `TestSchedules` showed it, with a delay in the place of loss. Four of seven voters are the majority, on links of 290 ms. The leader, n7, is outside it.

| Time | What happens |
| --- | --- |
| 18.31 s | What n7 sends begins to take 915 ms, and 60% of what it is sent is lost. |
| 18.99 s | Its followers have given up on it, and n6 stands in term 4. n7 resigns at 19.09 s. |
| 19.25 s | n7's delayed heartbeats arrive. n3, n8 and n9 follow it again, so n6 cannot win. |
| 19.41 s | The write comes to n9, which hears of the resignation only at 20.01 s. |
| 21.76 s | n9 wins term 5, after a pre-vote and a vote. A commit needs another 580 ms. |
| 22.29 s | The write has had the longest deadline, and ends as `UNKNOWN`. |

That is no regression. With the same change of links staged directly, 19 of 40 seeds leave writes unserved at `3f89889`, and 23 of 40 at level 4.
The marked test stages only loss, so a fix must also be tried against heartbeats that come late.

**Fix.** None has been tried. [The journal on late falls](../late-falls.md) has the earlier work on the time that a failover takes.

**Cost.** None yet.

**Test.** `go test ./internal/sim -v -run FallsLate` is marked as expected to fail, and shows the bug. It stages the fall directly, and 10 of 10 seeds
show it.

**Review.** There is no fix to review.
