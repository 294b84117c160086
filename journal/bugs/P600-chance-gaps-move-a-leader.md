# P600. Chance gaps move a leader on the slowest lossy links

**State:** fixed.

**How it showed.** After the fix of [L203](L203-leaders-resign-on-slow-lossy-links.md), its script still saw a leader resign for `poor-paths` now and then, on steady links of 280 ms
that lose 30%. Three further runs of 150 s on real processes did not show it, and nor did the simulator at that delay. With 19 ms of jitter, which a busy host
adds, it showed in 2 of 60 simulated runs of 150 s.

**Cause.** In both, the follower was `Late`, and not `Intermittent`. Near 300 ms the limit on the age of an echo leaves room for about three lost
heartbeats. Two such spells in a few seconds count as repeated trouble, however short they are.

**Fix.** On a link that loses packets, the first 150 ms of being `Late` do not count against the leader (`lateByChance` in `guard/fitness.go`). Then none of 150 runs showed it.

**Cost.** A leader whose lossy links are also too slow hands over 150 ms later.

**Test.** `TestChanceGapsOnTheSlowestLinksMoveNoLeader` in `internal/sim` failed in 25 of 163 cases without the fix, and fails in none of 200.
