# K69. A leader that is undecided for a moment leaves a retry unanswered

**State:** fixed.

**How it showed.** A review suspected it, and a test showed it. One follower's data goes wrong, and its hash reaches the leader 100 ms before the
others'. A write that was sent again through a second node just then got `UNKNOWN` there at its deadline, though it was applied once and the first node
answered it.

**Cause.** `deliverIfUpheld` in `core/dispute.go` forgot the ways back of all pending writes as soon as the leader was not upheld. The result was only
withheld, and was delivered later to the first origin alone. A write of over 256 bytes that has reached its leader is not hedged, so the second origin
waited out its deadline.

**Fix.** The leader keeps the ways back while it withholds results, and forgets them only when it drops those results. It takes no request while it is
not upheld, so nothing joins them meanwhile.

**Cost.** None.

**Test.** `go test ./internal/core -run WasUndecided` leaves four writes in doubt without the fix. It had stopped showing the bug, since a second node
with sound data answers from its own replica. The retry now goes through the node whose data is wrong. A spare was tried as the second node, and did not show it.

**Review.** A second model read the fix, ran its test with it and without, and accepts it. Nothing is delivered unless the replica is upheld, each way of dropping a result also forgets the pending writes, and `serve` refuses before a copy could join one.
Copies whose results are dropped still get no reply from this leader, as before.
