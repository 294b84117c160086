# K800. A node that halts says UNKNOWN before its write has expired

**State:** never released.

**Found by** case 935 of `TestSchedulesWithACatalog`, once a change of timing had drawn it anew.

**How it showed.** A node forwarded a write, and 66 ms later found that its machine had been frozen. It answered `UNKNOWN` at once. Later reads did not show the write, and then it took effect, which [the guarantees](../../docs/guarantees.md) rule out.

**Cause.** [The expiry of writes](../write-expiry.md) made an exception for a node that stops, whose connections are closed by then. [Halting after a freeze](../frozen-machines.md) stopped the origin in the same way, with its connections open.

**Fix.** A halted node holds each such reply until the write has expired, as a running one does. Its origin also takes no more requests. In the first form of the fix, simulated clients kept such a node busy for ever.

**Cost.** If it had forwarded writes, the node starts again up to three seconds later.

**Test.** `TestAWriteOfANodeThatHaltsOverwritesNoLaterOne` in `internal/sim` fails without the fix, and catches its mutant.
