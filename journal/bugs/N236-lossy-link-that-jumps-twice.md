# N236. A lossy link whose delay jumps twice counts against its leader

**State:** fixed.

**How it showed.** The fix of [L203](L203-leaders-resign-on-slow-lossy-links.md) left it. Once it was staged, with 10% loss and a delay that alternates between 55 and 285 ms, the leader resigned in 20 of 20 simulated cases.

**Cause.** Any silence of 200 ms on a lossy link counted as a break in contact, and two made the peer `Intermittent`. A rise in delay makes such a silence too.

**Fix.** The heartbeat that ends a silence shows by its stamp whether any were skipped, and the echo shows that for the other direction. A silence counts only if two thirds of the limit were.

**Cost.** A break in the outward direction is noticed when it ends, and no longer while it lasts. A peer that pauses still makes a gap.

**Test.** `TestJumpsOnLossyLinksMoveNoLeader` in `internal/sim` now passes 80 of 80 cases. So did 500 fresh cases of `TestGrayGraphs`.
On real processes the leader changed in three of three runs without the fix, and in neither of two with it. A third run's cluster did not start.
