# H820. A spell of long turns stops the copies on a lossy link

**State:** fixed at level 6.

**How it showed.** Five nodes shared three cores with the lab, through 30% loss and a cut. In the worst runs, half of the packets on the lossy links left with fewer than two copies, and the worst write p99 was 630 to 970 ms.

**Cause.** A link subtracts its hosts' mean delay from what it measures, and takes the rest for a queue. That mean rises slowly and stops at 15 ms, so a few long turns in a row passed for a full line. The copies then took up to five seconds to return.

**Fix.** Each host also reports its longest recent turn. [The journal](../busy-hosts.md#copies) has the options. A link of level 5 cannot carry that report, so there only the sender's own turns count.

**Left.** A queue beyond twice those turns still stops the copies, as it should. A cut link keeps the share that it had, and limits its relays' copies by that for as long as the cut lasts. That is now rare, and was not changed.

**Test.** `TestSpellsOfLongTurnsCostNoCopies` in `internal/link`.
