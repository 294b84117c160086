# X35. A `PUBLISH` that is under way when its leader dies waits out its deadline

**State:** open.

**How it showed.** [The page on messages](../messages.md) notes it. In the simulator it was answered 2.1 s after a write that was sent at the same moment.

**Cause.** A message has no ID, so it cannot be sent to the new leader without the risk of arriving twice. The origin waits for the old one.

**What was tried.** Nothing was tried.

**Left to try.** Answer `UNKNOWN` as soon as a later leader is known.

**Test.** `TestAPublishIsAnsweredAsSoonAsAWriteInAFailover` in `internal/sim` is expected to fail.
