# L401. A rise in delay shuts the window for large messages, and it stays shut

**State:** partly fixed.

**Found by** the simulator, in case 262 of `TestSchedulesFromTheLastRelease`. A model traced it. It was not staged on real processes.

**How it showed.** Fifteen writes to a connected majority ended as `UNKNOWN`, under a load of large writes. No leader changed, and no rate was cut.

| Time | What happens |
| --- | --- |
| 126.25 s | The link from the leader to n4, which every commit needs, begins to take 130 to 260 ms |
| 127.22 s | It takes a steady 290 ms. The link takes 159 ms of that for a queue, and its window for large messages keeps shrinking |
| 131.6 s | The delay is excused as foreign. The copies return, but the window does not |
| To 135 s | n4 gets only tens of kilobytes in a round trip, and a commit takes over four seconds |

**Cause.** `acceptDelay` restored the window, and `excuseForeignDelay` did not. It is no regression of the fixes of Q306: the staged test fails 26 of 28 cases with and without them.

**Fix.** The window is restored there too. Case 262 then passes.

**Cost.** A full buffer that is wrongly excused now gets the window back as well, which is cause W of [L80](L80-narrowed-line-is-offered-too-much.md). That bug's test floods in 10 of 60 cases, against 8. The whole simulator had not run on this fix when it landed.

**What is left.** The window stays small until the delay is excused, which takes seconds. A delay that stays exactly level after one cut of the window could be accepted at once.

A model tester later showed it on real processes, with no jitter. Six clients wrote values of 100 kB while all links climbed from 0 to 200 ms in 3 s. With three nodes up, four runs failed 4 to 55 requests, small ones too, for up to 11 s after the delay had settled.
`9e828116` failed 20 in one run. A step, a slower climb and later climbs failed nothing. [K500](K500-large-write-on-slow-links.md)'s loan does not apply, since such a path has shown a queue. No further fix was tried, as any would change the timing of most simulated runs.

**Test.** `TestARiseInDelayLeavesRoomForLargeWrites` in `internal/sim` is marked for what is left, which is 4 of 30 cases. Without the fix it failed: `a write failed in 27 of 30 cases; that is worse than the known bug, whose ceiling is 9`.
