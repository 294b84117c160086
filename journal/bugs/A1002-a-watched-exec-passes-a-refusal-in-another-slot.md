# A1002. A watched `EXEC` passes a refused write outside its home

**State:** fixed.

**Found by** a tester, which was a model, on real processes.

**How it showed.** A pipeline had a write that was refused, and then a transaction which set that key and watched another slot. The transaction ran, 3 times of 3.

**Cause.** A watched `EXEC` waited behind a stand-in request that had only the slot of its watches. It is [A17](A17-watched-exec-overtakes.md) again.

**Fix.** It now waits with its own request, `Transaction.Outline`, which lacks only the marks of the watches. Two like mistakes went with it: a refused read across slots was always worded `UNKNOWN` for ioredis and redis-py,
and a queued command across slots did not follow the redirect of its home.

**Not changed.** A command across slots follows a redirect only by its home. Redirecting it by another slot could loop, since clients route it by its first key.

**Cost.** A watched transaction is charged for both copies of its body. The slow log now shows its commands.

**Test.** `TestAWatchedTransactionFollowsARefusalInAnyOfItsSlots` and the two after it in `internal/gateway/session` failed before the fix.
