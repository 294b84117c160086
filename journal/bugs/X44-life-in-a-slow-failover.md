# X44. A write that gives a key a life ends in doubt in a failover on the slowest links

**State:** fixed.

**How it showed.** It came with the fix of [K26](K26-stopped-leader-shortens-lives.md). At 299 ms, 36 of 68 simulated deaths in the worst stretch cost the write.

**Cause.** Such a write spends one more one-way delay before it is proposed, and a failover on those links has less than that to spare.

**What was tried.** [Asking for the time](../asking-the-time.md) compares the designs that were run. This one cost least.

**Fix.** From level 6 a TTL [counts elapsed time](../ttl-clock.md), so the write asks nobody the time.

**Test.** `TestATTLOutlastsAFailoverOnTheSlowestLinks` in `internal/core` showed it, and has lost its mark.
