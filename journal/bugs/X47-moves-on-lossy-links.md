# X47. A connected majority's requests fail during moves on lossy links

**State:** open.

**How it showed.** Those runs were on real processes, in [an outside test](../outside-test-of-moves-and-sockets.md) and in [the lab's `grow`](../rebalancing.md). One simulated move, at 150 ms and 30% loss, failed no request.

**Cause.** It was not traced. Both runs shared their cores, so it may be [X41](X41-leaders-flap-on-saturated-cores.md).

**What was tried.** No fix was tried.

**Left to try.** Judge promises 4 and 5 during moves on real processes with cores to spare.

**Test.** `TestMovesOnLossyLinksFailNoRequest` in `internal/lab/scenario` runs `grow`, and is marked. It shows the bug only by chance, and one run on two cores did not.

**What a user would see.** Requests get `TRYAGAIN` while slots move, and leaders may change.

**What it takes, and how often.** Links lose 30%. One run failed 3 requests, and one on saturated processors 658 of 179,722.
