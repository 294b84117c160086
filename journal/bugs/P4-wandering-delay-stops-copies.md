# P4. On a line whose delay wanders, writes are slow enough for impatient clients to fail

**State:** fixed.

**How it showed.** With 5% loss and a delay that wanders up to 120 ms, 1.4 to 2.3% of the referee's requests failed. Its clients give an attempt 500
ms. None failed when they waited 3.5 s, as the guide for clients says.

**Cause.** `link/copies.go` stops the extra copies for any standing queue, and a delay that has risen looks like one. Each loss then costs a resend,
after a round trip of 240 ms.

**Fix.** Copies come back when giving way has not shortened the delay, and on a long, busy line an erasure code takes their place. [slow-lines.md](../slow-lines.md) has the designs and their figures.

**Cost.** About half as many bytes again while such a fault lasts. The code needs level 4 at both ends of a link.

**Test.** `go test ./internal/sim -run WanderingDelayDoes` showed the bug, with a p99 of 484 ms, and now passes without its mark. `go test ./internal/link -run Repair` tests the code.

**Review.** Nobody else has tried to break it yet.
