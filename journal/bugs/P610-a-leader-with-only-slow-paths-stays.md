# P610. A leader outside the majority stays, though its data reaches it only slowly

**State:** open.

**How it showed.** Case 6528 of `TestGrayGraphs` failed after changes that had nothing to do with links. With that graph and 40 other timings, 6 runs fail on 0.4.0 and 10 now, so the case had passed by luck.

**Cause.** A leader on poor paths hands over to another node outside the majority, which is as badly placed. That node's direct links to the majority are cut, or carry only packets of 200 bytes, and its one good relay is 360 ms away.
Heartbeats are small, and arrive. Entries reach two members late, and the third not at all, since it would need two relays. A write from that member takes from 0.4 s to over the deadline.
The new leader does not hand over again within seven seconds. Why its paths do not count as poor was not traced.

**Left to try.** Judge a successor, and a leader, by the paths that carry full packets.

**Test.** `TestALeaderWithOnlySlowPathsForDataCostsNoWrite` in `internal/sim` is marked.

**What a user would see.** A few writes to a connected majority end as `UNKNOWN`.

**What it takes, and how often.** The leader is outside that majority. Its links to it pass only tiny packets, and its relay is slower than the timeout.
