# M1426. A move ends only after a bulk load that fills the processors

**State:** open.

**Found by** a tester, which was a model, [on real processes](../outside-test-of-speed-work.md).

**How it shows.** A move under such a load ended only after the load did. A later tester saw a move run at 0.6 MB/s under overload.

**Cause.** It was not traced. A move gives way to clients' requests, and probably copies more slowly than the load writes.

**What to try.** Measure whether the move's backlog grows. If so, slow the writes to the moving slots until it shrinks.

**Test.** None. It takes saturated processors, of which the simulator has no model.
