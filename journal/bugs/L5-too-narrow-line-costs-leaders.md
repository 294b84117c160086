# L5. A line that is far too narrow costs leaders

**State:** open.

**How it showed.** With 15 simulated nodes, room for 30% of the load, a buffer of 5 ms and clients that retry at once, 5 or 6 leaders changed in 6 s,
and some writes ended as `UNKNOWN`. The check of the promises saw one of 120 leaders hand over on real processes, with room for 40%, and calls that
P10.

**Cause.** The pacer raises its rate so as to send any backlog in 120 ms, and the backlog is mostly resends. The nodes send 4 to 8 MB/s to lines that
carry 2 MB/s, and heartbeats are lost. In P10 the leader took those losses for poor paths, though every other leader would share the lines.

**Fix.** Two tries failed. With that floor capped at the first rate that fitted, 4 of 6 cases still failed, with 10 changes against 32. A floor of 300
ms halved the flood, and the first case still failed. What is left to try is to count no trouble against a leader while its links are full.

**Cost.** None yet.

**Test.** `go test ./internal/sim -v -run FarTooNarrow` is marked as expected to fail, and shows the bug. Its lines have room for a fifth of the load,
and 6 of 12 such cases change leaders. Its load checks no answers, so only the simulator's own invariants hold it to safety.

**Review.** There is no fix to review.
