# A20. A retry of a blocking pop gets the null of its first try

**State:** fixed.

**How it showed.** In the simulator, `ONCE id BLPOP jobs 0.001` found nothing, and another client's `RPUSH` was then acknowledged. The same command, sent after that, timed out although the list had the element throughout.
It took a leader, or an origin, that had yet to apply the first try, and a timeout shorter than that lag. No release had it.

**Cause.** A copy of a write that is under way joins it, and shares its reply. That is right for a reply that is recorded under the ID, which every later copy would get too. A pop that finds nothing leaves no record,
so its null is true only of its own place in the log.

**Fix.** A leader tells the copies of such a try to try for themselves (`group.reply`). An origin joins nothing to a blocking command (`kv.Request.MayFindNothing`).

**Cost.** Such a retry takes a round trip more. Other writes pay one comparison, since the command is looked up only when a copy is found.

**Test.** `go test ./internal/core -run DoesNotShareThePop`. Both its cases failed before the fix, and each has a mutant.

**Review.** A model found it while it reviewed [the outcomes that leave no record](../request-ids.md#outcomes-that-leave-no-record), and wrote the fix, which the model that wrote the blocking commands has read, and agrees with.
