# P4. On a line whose delay wanders, writes are slow enough for impatient clients to fail

**State:** open.

**How it showed.** With 5% loss and a delay that wanders up to 120 ms, 1.4 to 2.3% of the referee's requests failed. Its clients give an attempt 500
ms. None failed when they waited 3.5 s, as the guide for clients says.

**Cause.** `link/copies.go` stops the extra copies for any standing queue, and a delay that has risen looks like one. Each loss then costs a resend,
after a round trip of 240 ms.

**Fix.** With that rule and the pacer's cuts both taken out, no request failed in one run, but a line that is really full needs both. What is left to
try is to keep one copy of small packets while the queue does not shrink for the copies having stopped.

**Cost.** None yet.

**Test.** `go test ./internal/sim -v -run WanderingDelayDoes` is marked as expected to fail, and shows the bug. The p99 of writes is 484 ms, against
243 ms with a steady delay of 120 ms.

**Review.** There is no fix to review.
