# L203. Leaders with a connected majority resign on slow links that lose 30%

**State:** fixed.

**Found by** two model testers, each on real processes.

**How it showed.** On steady links of 200 to 280 ms that lose 30% of packets at random, leaders resigned for `poor-paths` every minute or two. That breaks promise 5. The simulator did the same in 20 of 48 cases of 140 s.

**Cause.** Two rules of `guard/health.go` made a peer `Intermittent` by chance. A trace of 45 such verdicts gave 39 to the first, and 6 to the second alone.

1. Two gaps of 100 ms in four seconds. Three lost heartbeats make such a gap, and on a slow link each has two copies, so 9% are lost.
2. A loss of over 40%. The link's estimate covers about 200 packets, and strays that far from 30% now and then.

**Fix.** The guard now judges a link by its loss over about three more seconds. Loss is heavy only if that figure says so too. On a link whose loss is not heavy, a gap counts only from 200 ms, which chance makes about once a day.

Handing over only to a voter with less loss was considered, and not built. It would still depose a leader whose own links are the only lossy ones, which the promise forbids, and half of the test's cases are of that kind.
More copies of heartbeats would cost bandwidth on narrow lines, and leave the second rule.

**Cost.** A leader whose slow links lose 45 to 50% hands over a few seconds later. One whose slow links break for 100 to 200 ms at a time, and lose under 40% in all, now stays.
A link that both loses packets and jumps by over 200 ms twice in four seconds still counts as `Intermittent`. A node of the previous release still reports heavy loss by the old rule.

**Test.** `TestSteadyLossOnTheSlowestLinksMovesNoLeader` in `internal/sim` now fails in none of those 48 cases. Both testers' scripts keep their leaders, in 560 s together, and no write fails.
