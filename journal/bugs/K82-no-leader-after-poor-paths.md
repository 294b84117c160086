# K82. Five seconds without a leader, after a resignation for poor paths

**State:** open.

**How it showed.** A review of catching up saw it once in the simulator, as [the journal](../catching-up.md#what-still-fails) says. The seed was lost
when the timing changed. In 1,500 simulated gray graphs, no resignation for poor paths was followed by even 3 s without a leader.

**Cause.** One was found by reading, and then staged. A leader that leaves for poor paths takes the longest penalty, so that a slow election has time to
choose another: it does not campaign for 4 s and two round trips, at most 5.2 s. If its successor is then lost, and the rest of the majority lacks some of
its entries, nobody can be elected until the penalty ends. The length fits the first sighting, but that run cannot be traced, so it may have had another cause.

Promise 5 is kept, since it allows a new majority ten seconds.

**Fix.** None has been tried. The penalty could end once the former leader is preferred again, and no voter in contact has a log that could win.

**Cost.** None yet.

**Test.** `go test ./internal/sim -v -run LeftForPoorPaths` is marked as expected to fail. The group had no leader for 5.2 s in each of ten seeds.

**Review.** There is no fix to review.
