# A22. On slow links, a reply that leaves its ID unused becomes `UNKNOWN`

**State:** fixed.

**How it showed.** With no fault, on links of 100 ms, 38 of 225 `ONCE BLPOP`s got `UNKNOWN` after half a second, and so did 61 of 245 `ONCE EVALSHA`s of a script that the node lacked. Nothing was lost. No release had it.

**Cause.** A node outside the group asks a second member before the first has answered. A reply that leaves no record does not speak for that other attempt, so the origin gave up at once.

**Fix.** After a pop's null, or `NOSCRIPT`, the origin makes no more attempts, and waits for those that are open (`request.foundNothing`). The review below is of the first half; `NOSCRIPT` was added to its condition afterwards.

**Cost.** If the other attempt is on a dead path, the pop's `UNKNOWN` comes at the deadline, and not at once.

**Test.** `go test ./internal/core -v -run ItsOtherAttempts`. Both tests failed before the fix.

**Review.** A model found it while it tested on real processes. Another read the fix and ran its tests, and found no fault: the null or `NOSCRIPT` is given only once no attempt is open, and the deadline still gives `UNKNOWN` if one is. It staged no case of its own.
