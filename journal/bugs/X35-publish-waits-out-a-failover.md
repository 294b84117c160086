# X35. A `PUBLISH` that is under way when its leader dies waits out its deadline

**State:** fixed at level 5.

**How it showed.** [The page on messages](../messages.md) notes it. In the simulator it was answered 2.1 s after a write that was sent at the same moment.

**Cause.** A message has no ID, so it cannot be sent to the new leader without the risk of arriving twice. The origin waits for the old one.

**Fix.** That of [A223](A223-publish-in-a-failover.md).

**Test.** `TestAPublishOutlastsAFailover` in `internal/sim` demands a reply within a second.
