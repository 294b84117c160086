# L401. A rise in delay shuts the window for large messages, and it stays shut

**State:** open.

**Found by** the simulator, in case 262 of `TestSchedulesFromTheLastRelease`. A model traced it. It was not staged on real processes.

**How it showed.** Fifteen writes to a connected majority ended as `UNKNOWN`, under a load of large writes. No leader changed, and no rate was cut.

| Time | What happens |
| --- | --- |
| 126.25 s | The link from the leader to n4, which every commit needs, begins to take 130 to 260 ms |
| 127.22 s | It takes a steady 290 ms. The link takes 159 ms of that for a queue, and its window for large messages keeps shrinking |
| 131.6 s | The delay is excused as foreign. The copies return, but the window does not |
| To 135 s | n4 gets only tens of kilobytes in a round trip, and a commit takes over four seconds |

**Cause.** `acceptDelay` restores the window, and `excuseForeignDelay` does not. It is no regression of the fixes of Q306: the staged test fails 26 of 28 cases with and without them.

**What was tried.** [A patch](../spikes/window-returns-with-the-copies.patch) restores the window there too. Case 262 then passes, and 4 of 30 staged cases fail. It came too late for a run of the whole simulator, so it has not landed.
It may also worsen cause W of [L80](L80-narrowed-line-is-offered-too-much.md), which was not measured.

**Left to try.** Run the sweeps of narrow lines with that patch. For the rest, a delay that stays exactly level after one cut of the window could be accepted at once.

**Test.** `TestARiseInDelayLeavesRoomForLargeWrites` in `internal/sim` is marked. So are the 15 writes of case 262.
