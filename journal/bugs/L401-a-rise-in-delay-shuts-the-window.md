# L401. A rise in delay shuts the window for large messages, and it stays shut

**State:** fixed.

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

**What that left.** The window stayed small until the delay was excused, which took seconds, because the experiment began only once it had halved down to 16 KiB.

A model tester later showed it on real processes, with no jitter. Six clients wrote values of 100 kB while all links climbed from 0 to 200 ms in 3 s. With three nodes up, four runs failed 4 to 55 requests, small ones too, for up to 11 s after the delay had settled.
`9e828116` failed 20 in one run. A step, a slower climb and later climbs failed nothing. [K500](K500-large-write-on-slow-links.md)'s loan does not apply, since such a path has shown a queue.

**The second fix.** One cut that holds packets back and leaves the queue no shorter now counts as having given way. The first staging failed 7 of 60 cases before, and none of 200 after. Demanding two such cuts left 7 of 200.

**Test.** `TestARiseInDelayLeavesRoomForLargeWrites` in `internal/sim` failed 27 of 30 cases without the first fix, and 4 without the second. `TestASlowClimbInDelayLeavesRoomForLargeWrites` is the tester's staging, with a climb of 6 s.
