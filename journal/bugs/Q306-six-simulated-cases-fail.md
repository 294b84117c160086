# Q306. Six cases of the whole simulator fail requests or lose a leader

**State:** fixed. One of the cases was [L8](L8-deep-buffer-leaves-writes-in-doubt.md), which is open.

**How it showed.** In the simulator's jobs of the full run, at `db80a1e0`. None lost a write or gave a wrong answer. A model traced each. A case that passes after a change of timing proves nothing, so each cause has a test of its own.

## `TestGrayGraphs`, 900: a request was refused because its way led back

The origin and two other voters had poor paths to the leader. Each of the two took the origin for its own best way, and so refused to pass the write on, eleven times in all. Either could have reached the leader.
That is what [L206](L206-distant-voters-pass-a-request-in-a-circle.md) mended for the second member of a route. The first now takes its best way that does not lead back (`guard.Group.OnwardHop`).

**A wrong guess** was that the fix of N236 had caused it. In 100 draws of that graph, one failed with that fix and none without. But without it, nine had a write of over 2.2 s, against one. So it stays as it is.

`TestAVoterWithAPoorPathPassesOnAnothersWrites` failed 20 of 20 cases without the fix (`a write at n2 at 11.100 s got "-UNKNOWN`), and none of 100 with it. On real processes, four of four such writes ended as `UNKNOWN` before, and none does now.

## `TestSchedulesWithFollowerReads`, 398: a new leader did not wait for its first answers

It allowed its followers the round trip that it knew, and 400 ms. The delay had just jumped, so they needed 580 ms. A voter now counts as supporting until it has answered a heartbeat of the new term, for as long as it is not late.
This only puts off a resignation, by at most a round trip that must be tolerated. Leases and commits do not rest on it.

`TestAJumpInDelayDuringAnElectionCostsNoLeader` failed 20 of 20 cases without the fix (`n2 kept its majority, yet at 2.2210 s n2 resigned (no-majority)`), and none of 200 with it. On real processes, three of three winners resigned before, and none of three does now.

## `TestLinesSharedWithATransfer`, 15 and 29: the nodes drove themselves back onto the full line

Four of 24 other cases on 15 nodes failed too. The links soon find a way round the transfer, through the third zone. Then three things went wrong.

1. Followers rested, because the direct link had a queue, though no message took it. A second later they all caught up at once, and filled the relay's lines for a moment.
2. That one burst made the relays count as crowded for seconds. The links went back to the transfer's queue, where [they cut their rates in vain](L400-a-transfer-starves-requests.md).
3. A link that reached a relay again kept its low rate, if that relay had ever been full.

Now a line is full only if the path in use has the queue. A relay is crowded only if its mean queue of the last second is near the direct link's, and the rate recovers at once on a relay that has room.
A link also sends no probe for a way round a queue while every relay's first link has one.

| Build | Cases on 15 nodes that fail a request |
| --- | --- |
| Before | 4 of 24, with up to 719 requests |
| Fixes 2 and 3 | 6 of 48, with up to 71 |
| Fix 1, in cases with buffers of 50 and 500 ms and no loss | 2 of 24, with up to 580 |
| All three, in those | 0 of 16 |

Two forms of the mean were too ready to see room. One undercounted a path that is seldom probed, and one ignored that the direct link's queue had gone. Both left traffic on distant relays after an overload.

`TestRequestsGoRoundATransfer` failed 4 of 4 cases without the fixes (`after the first second, clients felt {... WriteP99:291.267059ms}`), and none of 8 with them. No test pins the third fix by itself. This was not shown on real processes, since two cores cannot carry that load on 15 nodes.

## `TestLinesTooNarrowForTheLoad`, 41: copies filled a deep buffer

The line loses 30% and is a little too narrow, so its queue creeps up with no proof. Giving up the copies did not shorten it, so it was excused as a wandering delay, and the copies came back at twice the line's rate.
Since the fix of [L1](L1-line-with-room-taken-for-full.md), the steep climb that followed was no proof either. The buffer filled, and commits took over two seconds. That is cause A of [L80](L80-narrowed-line-is-offered-too-much.md), made worse by that fix.

Where delays wander, a climb of 100 ms now begins a proof. Of ten cases with that line, four left writes in doubt before, and one does now. No quick test pins this rule. It was not shown on real processes.
The case that is left was a burst of catching up. Ending the rests at different times did not cure it ([the patch](../spikes/staggered-rests.patch)).

## `TestLinesTooNarrowForTheLoad`, 3

This is L8, at a room of 30%. The write's second attempt waited 1.1 s at two paced links, and its commit then took 1.2 s. **Nothing was done for it.** The changes above drew the case anew.

## What the new timing drew

All 126 cases of the two tests of lines pass. Other sweeps drew [L401](L401-a-rise-in-delay-shuts-the-window.md), [P7](P7-slow-returning-node.md) and [L7](L7-late-fall-misses-the-deadline.md), once each.

The simulator's runs repeat exactly, so its tests were repeated over cases, and not under the race detector.
