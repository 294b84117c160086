# A204. The Go client cuts blocking commands off, so `XREAD $` misses entries

**State:** fixed.

**How it showed.** A model tester called `XREAD BLOCK 6000 ... $` 300 times, with no fault. 186 callers never got an entry that was added after 5 s. `BLPOP empty 5` gave `ErrUnknown` after 10 s.

**Cause.** Every attempt had the same read timeout of 3.5 s. A wait that outlasted it counted as a broken node, and its retry took a new `$`.

**Fix.** The client reads a blocking command's timeout, and adds it to its own limits. It waits in equal parts of at most 3 s, and replaces `$` by the stream's last ID in all but the first attempt.

At first it replaced `$` there too. A second tester showed that this bypassed [A220](A220-dollar-misses-entries.md): the read of the ID was held through a failover, and 20 of 20 entries were missed.
That can still happen if the client's own node fails during that first attempt, within a failover.

One attempt with a longer read timeout was the first idea. But go-redis does not end a read when its context is cancelled, so a timeout of 0 could then never be called off, nor a frozen node left.

**Cost.** `$` takes one more read for each stream. A long wait loses its place among a node's waiters every 3 s, and a pop writes one entry each time.

**Test.** `TestABlockingCommandHasItsOwnTimeBesideTheClients`, `TestAnEndlessWaitEndsWithItsContextAndLeavesNoDoubt` and `TestARetryOfXREADReadsAfterTheSameID` in `client`. The tester's script passes.
