# L5. A line that is far too narrow costs leaders

**State:** fixed, for lines with room for a fifth of the load or more.

**How it showed.** With 15 simulated nodes, room for 30% of the load, a buffer of 5 ms and clients that retry at once, 5 or 6 leaders changed in 6 s,
and some writes ended as `UNKNOWN`. The check of the promises saw one of 120 leaders hand over on real processes, with room for 40%, and calls that
P10.

**Cause.** The pacer raises its rate so as to send any backlog in 120 ms, and the backlog is mostly resends. The nodes send 4 to 8 MB/s to lines that
carry 2 MB/s, and heartbeats are lost. In P10 the leader took those losses for poor paths, though every other leader would share the lines.

**Fix.** A backlog is now lent what it needs, and the rate by which new work is admitted stays where it was. Appends that a commit waits for count in that backlog. A leader
whose line overflows does not hand over for its paths, and waits twice as long before it counts as stuck. [full-lines.md](../full-lines.md) has what each step gained: 28 changes in 12 cases became none in 16.

Two earlier tries had failed. With the floor capped at the first rate that fitted, 4 of 6 cases still failed. A floor of 300 ms halved the flood, and the first case still failed.

**Cost.** A leader that is truly stuck behind an overloaded line stays about a second longer. A few writes still end as `UNKNOWN` on such a line, which is [L8](L8-deep-buffer-leaves-writes-in-doubt.md).

**Test.** `go test ./internal/sim -run FarTooNarrow` showed the bug, and now passes without its mark. `go test ./internal/link -run ALoan` pins the loan.

**Review.** Nobody else has tried to break it yet.
