# A1351. An ioredis subscriber is deaf for good after an outage

**State:** fixed.

**Found by** a tester, which was a model, on real nodes of 0.5.0.

**How it showed.** A node lacked a majority for 12 s. Afterwards ioredis's plain client was connected, had no subscription, and heard 0 of 20 messages.

**Cause.** The node closed the subscriber, which came back and subscribed again. The node refused that, and closed it again. ioredis remembers only what its last connection has confirmed.
A refusal under overload did the same, and so did a loss that closed the connection between two of the commands by which it came back.

**Fix.** That client gets a confirmation in place of a refusal, and so at once does each subscription that follows. The node closes the connection a second later (`pubsub/asking.go`).
That is just what the client would see of a subscription that was made and lost, and the close reports the loss. A loss during a command to subscribe ends in the same way. No level is needed.

**A fault in the first fix.** A second tester, also a model, found that the connection then held none of the topics that it had confirmed. An unsubscription counted none, after which ioredis 5 forgets them all.
It now keeps them until the close, and makes no look. `TestAnUnsubscriptionBeforeTheCloseCountsWhatWasConfirmed` failed first.

**Rejected.** The tester proposed that its subscriptions wait out the fault, and one rule for every client would have been simpler. [The design's file](../messages.md#clients-that-lose-track-of-a-subscription) says why neither will do.

**Cost.** During an outage such a client's `subscribe` succeeds where it used to fail, and the client sees only its connection close, about once a second.
The rule needs the library's name, so it misses a client with `disableClientInfo`. The library still forgets if its connection breaks, or its node stops, between its return and the last confirmation, as it does with Redis.

**Tests.** `TestIORedisHasAllItsSubscriptionsConfirmedBeforeAClose` and `TestALossAmongIORedissSubscriptionsLetsItMakeTheRest` in `internal/gateway/session` failed first. In the tester's script all five clients now hear 20 of 20.
