# A33. A blocking command could time out early

**State:** fixed. It came with [the poller](../poller.md), and no release had it.

**How it showed.** On two busy cores, `XREAD BLOCK 200` was answered 178 ms after its client began to send it.

**Cause.** The poller dates input by the earliest time at which it may have come, which is the safe side for a deadline. The timeout counted from that date too.

**Fix.** It counts from a reading of the clock that follows the read.

**Test.** `go test ./internal/gateway -run ReadLate`, which fails without the fix.

**Review.** None yet.
