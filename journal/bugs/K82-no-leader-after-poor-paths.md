# K82. Five seconds without a leader, after a resignation for poor paths

**State:** fixed.

**How it showed.** A review of catching up saw it once in the simulator, as [the journal](../catching-up.md#what-still-fails) says. The seed was lost
when the timing changed. In 1,500 simulated gray graphs, no resignation for poor paths was followed by even 3 s without a leader.

**Cause.** One was found by reading, and then staged. A leader that leaves for poor paths takes the longest penalty, so that a slow election has time to
choose another: it does not campaign for 4 s and two round trips, at most 5.2 s. If its successor is then lost, and the rest of the majority lacks some of
its entries, nobody can be elected until the penalty ends. The length fits the first sighting, but that run cannot be traced, so it may have had another cause.

Promise 5 is kept, since it allows a new majority ten seconds.

**Fix.** That penalty ends after a second and two round trips, if the former leader has good paths to a majority with no leader, and no voter in contact has a log that could win (`indispensable` in `guard/election.go`).
The long penalty is also imposed only when the handover ends. It used to be armed as the handover began.

**Cost.** A former leader whose paths have mended may stand against a candidate that it cannot hear.

**Test.** `TestALeaderThatLeftForPoorPathsReturnsIfNoOtherCanWin` in `internal/sim`. Without the fix the group had no leader for 5.2 s in each of ten seeds. With it, all ten pass.
On real processes the group lacked a leader for 2.2 s in both of two runs. Without the fix one run took 5.2 s, and the other 0.6 s.
