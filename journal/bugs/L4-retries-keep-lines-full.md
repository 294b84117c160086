# L4. A short burst keeps narrow lines down, through retries

**State:** open.

**How it showed.** The referee's `recovery/crossing-clients` puts four times the load for 4 s on lines that are 60% full. Then 23 to 45% of the run's
requests fail, and groups freeze for 11 to 18 s. The check of the promises calls it P5. With the clients off the narrow lines none failed, and with
clients that wait 3.5 s, 0.1% did.

**Cause.** Clients give an attempt 500 ms, and then send its 4 KB again through another zone, over the same lines. That keeps the buffers full. The
nodes give way, so nearly every request is late and is retried. Since their cuts are vain, the nodes then accept the full buffer as the path's delay,
take its loss for random, and add resends and copies.

**Fix.** Not giving way at all was tried: 77% failed, and leaders changed 2,196 times. What is left to try is to hold the rate at what was delivered
before the overload once cuts are vain, and to send no copies after accepting a delay that followed cuts. Clients that wait and back off as [the
guide](../../docs/clients.md) says avoid it.

**Cost.** None yet.

**Test.** `go test ./internal/sim -v -run OutlastItself` is marked as expected to fail, and shows the bug. Over 90% of the writes that begin 5 to 8 s
after the burst fail. Its clients resend what overflows, and have no other part of TCP.

**Review.** There is no fix to review.
