# N201. With lease reads, a leader whose clocks stopped gives keys too short a life

**State:** open.

**How it showed.** The fix of [K26](K26-stopped-leader-shortens-lives.md) left these forms. In the simulator a leader with leases stands still for 10 s while the network is down. A key that it then sets with `EX 8` is gone a second later.

**Cause.** With `--lease-reads`, a write that gives a life does not ask a majority for the time. Beside a program of level 3, which cannot answer that question, the origin's word counts.

**What was tried.** Nothing was tried for these forms.

**Left to try.** Make the same check with leases. Such a write would then take one more one-way delay, or a round trip at the leader. The second form would end with the links of level 3, as [X7](X7-an-old-leader-removes-a-voter.md) would.

**Test.** `TestALeaderWithLeasesWhoseClocksStoppedShortensNoLife` in `internal/core` is expected to fail.
