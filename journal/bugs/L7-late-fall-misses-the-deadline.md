# L7. A leader that falls late makes a write miss its deadline

**State:** partly fixed.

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

In case 242 of `TestSchedulesOfSickHosts`, two such leaders fall in a row. The majority is n1, n4 and n5, with the relay off. Nodes keep no applied log, so a follower that lags at all needs a snapshot.

| Time | What happens |
| --- | --- |
| 21.60 s | The majority's links slow to as much as 285 ms. The leader, n2, no longer hears n1 and n5, and loses 60% of what n4 sends. |
| 21.85 s | The write comes to n1. It reaches n2 through n4, at 22.19 s. |
| 22.47 s | n2 resigns for poor paths. It hands over to n3, which cannot reach n1 or n4. |
| 23.87 s | n3 answers the write, and resigns too. The reply goes back through n2, and reaches n4 only at 25.70 s. |
| 24.22 s | n5 is elected, and has another attempt at the write. It can answer only after snapshots to n1 and n4, at 25.67 s. |
| 24.71 s | The write ends as `UNKNOWN`, as one more does later. |

With those links and the hosts' pauses staged directly, 2 of 60 seeds leave a write unserved at `3f89889`, and 3 of 60 at level 4. Those seeds were not traced.

Case 2071 of `TestGrayGraphs` had two such falls too, until it was drawn anew. The leader lasts on gray links until 14.79 s, and names a successor in the majority. But another voter outside it wins, at 16.12 s, and resigns at 17.40 s.
In 60 draws of that graph, one fails without the links' fixes for Q306 and L2, and two with them. With them the last leader is more often outside the majority: in 39 draws, against 24. Why was not traced.

**Fix.** Distant followers [desert a leader that is late](../deserting.md), and a split vote is settled sooner. That page has the rates and the costs.

**What is left.** Heartbeats do not show a link that drops only large packets, or one loss after another of a single write. And if the votes split
after a second of heavy loss, the first writes can still be a few milliseconds late.

**Test.** In `internal/sim`, `TestALeaderWhoseHeartbeatsComeLateCostsNoWrite` and `TestALeaderThatFallsLateSeldomCostsAWrite` each failed in 24 of 24 cases before.
`TestALeaderThatFallsLateCostsNoWrite` is still marked, and now stages the loss of large packets.

**Review.** Nobody else has tried to break the fix.

**What a user would see.** A write to a connected majority ends as `UNKNOWN`.

**What it takes, and how often.** Links are near 300 ms, and the leader's links drop large packets, or lose many, for a second before it fails.
