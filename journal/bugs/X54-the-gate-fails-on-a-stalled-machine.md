# X54. Tests of real processes fail on a machine that stalls

**State:** open.

**How it showed.** [The page on the gate](../gate.md) has the runs.

**Cause.** The promises are about time, and the check measures only stalls that reach the checker or a run queue.

**What was tried.** An error is excused by a measured stall. A draft that excused any twenty errors was less strict, and was dropped.

**Left to try.** Have the nodes report their own stalls to the check.

**Test.** `test/promises`, which is not marked.
