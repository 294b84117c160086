# L207. After a small rise in delay, the next jump stops the copies on a lossy line

**State:** fixed.

**Found by** `TestAWanderingDelayDoesNotStopTheCopies`, when the step to level 5 drew the simulator's cases anew.

**How it showed.** In one case of 32, the p99 of writes was 364 ms on lines that lose 5%, where no round trip took over 240 ms.

**Cause.** The delay rose by 5 ms, which is too little to count as a jump, so it stood as a queue. A jump counted only from a queue of at most 2 ms. The next two, of 27 ms each, were therefore taken for a queue too, and all copies stopped for a third of a second.

**Fix.** A jump now counts from any queue that is too short both to be a jump itself and to stop the copies. That is up to 6 ms on long lines, and still 2 ms where the round trip is under 16 ms.

**Cost.** On a long line, a neighbour's burst can be taken for a longer route a little more often. The first quicker packet undoes that.

**Test.** That test, unchanged, now passes all 32 cases. `TestASmallRiseHidesNoJumpOnALongLine` in `internal/link` fails without the fix. The bug was not staged on real processes.
