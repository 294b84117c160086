# P8. A node that is short of processor time answers after 3 s

**State:** open.

**How it showed.** In the runs of [P7](P7-slow-returning-node.md), 0.3 to 0.4% of all requests were answered late, by up to 0.6 s. Nearly all were
requests at the starved node whose time had run out.

**Cause.** A request's 2.85 s count from when the node's loop takes it, and only that loop ends it. The 150 ms that are left must cover the waits for
the loop on both sides.

**Fix.** None has been tried. The time should count from when the gateway read the command, and the gateway should answer `UNKNOWN` by a timer of its
own. That helps a node whose loop is slow. Nothing helps a process that does not run at all.

**Cost.** None yet.

**Test.** `go test ./internal/sim -v -run StarvedNodeAnswers` is marked as expected to fail, and shows the bug. The node runs for 10 ms in every 200,
and answers after 3.19 s. The simulator has no gateway, so a fix there would need another test.

**Review.** There is no fix to review.
