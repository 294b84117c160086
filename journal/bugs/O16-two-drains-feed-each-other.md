# O16. Two runs of `drain` pass replicas back and forth

**State:** fixed.

**How it showed.** Where 48 replicas had to move, up to 298 moves were made.

**Cause.** Each chose the least loaded node, which was the one that the other was draining. No single survey shows that.

**Fix.** A drain remembers which nodes it has seen leave a group, and chooses those last. To skip them altogether would refuse an honest drain beside an `add`. If only they will do, and a group comes back a third time, it stops and says why. On real processes the same case then took 49 moves.

**Cost.** Each command may begin a few moves to the other's node before it has seen that one shrink.

**Test.** `TestTwoDrainsDoNotFeedEachOther` and `TestADrainThatIsUndoneAgainAndAgainEnds` in `admin/operate`.

**Review.** Nobody else has tried to break it yet.
