# A505. After one refused `WATCH`, a pooled connection gets `CROSSSLOT` for good

**State:** fixed.

**How it showed.** A model tester cut a node off for a moment, so that one `WATCH` got `CLUSTERDOWN`. Then 50 of 50 transactions on other keys got `CROSSSLOT`, with redis-py, go-redis and ioredis alike. `9e828116` does the same.

**Cause.** A `WATCH` fixes its transaction's slot before its reply is known. Those libraries send `UNWATCH` only after one that succeeded, and each later `WATCH` failed in turn.

**Fix.** At the next `WATCH` or `MULTI`, a transaction whose every `WATCH` has failed gives up its slot, and its note if the next is for another.

**Cost.** The next `EXEC` still runs nothing, as the manual promises, so the failure costs one abort. The tester suggested forgetting it once the error has been sent. But a client that sends `WATCH` without awaiting it, and `EXEC` later, would then run unguarded.

**Test.** `TestAFailedWatchCostsOneAbortAndBindsNoSlot` in `internal/gateway/session` said `the replies are "-CROSSSLOT"` without the fix. It has no goroutine or clock. On real nodes redis-py's 50 transactions all succeed, since it retries an abort.
go-redis and ioredis each get one abort and 49 successes, for which the tester's second script still exits with 1.
