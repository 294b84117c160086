# N201. With lease reads, a leader whose clocks stopped gives keys too short a life

**State:** fixed.

**How it showed.** The fix of [K26](K26-stopped-leader-shortens-lives.md) left these forms. In the simulator a leader with leases stands still for 10 s while the network is down. A key that it then sets with `EX 8` is gone a second later.

**Cause.** With `--lease-reads`, a write that gives a life does not ask a majority for the time. Beside a program of level 3, which cannot answer that question, the origin's word counts.

**Fix.** Both exceptions are gone, so every such write waits for a majority's time. The second ended with the links of level 3 ([X7](X7-an-old-leader-removes-a-voter.md)).
A leader with leases also drops the bound that it has carried, if a majority's steady times are beyond it. A first draft dropped it for wall clocks too, and one clock that had jumped then lengthened lives (script `clock_life`).

**Cost.** With `--lease-reads`, such a write takes one more one-way delay, or a round trip at the leader.

**Test.** `TestALeaderWithLeasesWhoseClocksStoppedShortensNoTTL` and `TestALeaderWhoseClocksStoppedShortensNoTTL` in `internal/core`.
