# X40. On one graph of gray links, a connected majority's writes end in doubt

**State:** fixed.

**How it showed.** The review of [L2](L2-gray-leader-sheds-and-stays.md) ran the graph of case 6226 of `TestGrayGraphs` with other random draws. The cases have been drawn anew since.

The graph was recovered from `9a5352e`, and 9 of 30 draws still failed.

**Cause.** The leader reached two voters of the majority through a relay whose link passed only 200 bytes. Heartbeats fit that, but the smallest packet of a message takes 220 with its envelope.
The path lost nothing while it was idle, so the link kept going back to it, and it lost 85% whenever there was something to send. The guard saw prompt heartbeats.
Entries crept through by slow or broken paths, often enough that a majority was never stuck for long at one time.

**Fix.** A link is *pinched* if its direct path is not sound, and its messages have lately taken a path that has shrunk to the smallest size and still loses over 42% (`link/pinch.go`).
Once the direct link has been losing packets for 3 s, the guard counts such a peer as `Intermittent`. So the leader hands over, and a voter with such paths is not preferred.

**A wrong guess.** The first attempt held the leader's own loss of over 75% against it, as it does a follower's. The loss comes and goes with the load, and 11 of 60 draws still failed.

**Cost.** None was seen. The rule cannot act on a sound direct link.

**Test.** `TestALeaderBehindSmallPacketsCostsNoWrite` in `internal/sim` has the graph. With the fix, none of 60 draws fails.
On real processes, with the same cuts, losses and sizes, two of three runs left a write in doubt without the fix, and none of three with it.
