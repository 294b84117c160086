# K69. A leader that is undecided for a moment leaves a retry unanswered

**State:** open.

**How it showed.** A review suspected it, and the test now shows it. One follower's data goes wrong, and its hash reaches the leader 100 ms before the
others'. A write that was sent again through a second node just then gets `UNKNOWN` there after 2.9 s, though it was applied once and the first node
answered it.

**Cause.** `deliverIfUpheld` in `core/dispute.go` forgets the ways back of all pending writes as soon as the leader is not upheld. The result is only
withheld, and is delivered later to the first origin alone. A write of over 256 bytes that has reached its leader is not hedged, so the second origin
waits out its deadline.

**Fix.** None has been tried. The leader should keep the copies while it withholds results, and answer them with a refusal to try elsewhere when it
drops those results.

**Cost.** None yet.

**Test.** `go test ./internal/core -v -run WasUndecided` is marked as expected to fail. It showed the bug once, but does not at present, although the cause is still in the code, so it needs staging anew. It fails as usual unless every write was
applied exactly once.

**Review.** There is no fix to review.
