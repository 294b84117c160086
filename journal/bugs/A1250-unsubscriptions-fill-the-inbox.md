# A1250. A few hundred `UNSUBSCRIBE`s lose messages, and close other subscribers

**State:** fixed.

**Found by** a tester, which was a model, on five real nodes of 0.5.0 with 120 groups and no fault.

**How it showed.** 500 connections of one node unsubscribed at once. Up to 206 got the confirmation without a message that a script had published before. Subscribers of another channel were closed, and other clients' `GET`s got `TRYAGAIN`.
Pipelines of `GET`s that filled the node's inbox closed subscribers too.

**Cause.** Three things met.

- Each unsubscription made one call for each group. The calls were merged only in the core, behind the inbox of 16,384, so 137 unsubscriptions filled it.
- The inbox refused a subscriber's look like any new work, and a subscriber whose parked look fails is closed. The core would have tried for 5 s.
- The unsubscription took a refusal for an answer: for an empty outbox, a posted message, or a listener that had caught up.

**Fix.** An unsubscription makes one call, and the core has one survey of all groups under way for all its clients (`core/surveys.go`). The inbox takes every look, since a connection has few and the core limits them itself.
Every call of an unsubscription goes through one function, which repeats it after `TRYAGAIN` for as long as its stage has time (`pubsub/stage.go`). No level is needed.

**Rejected.** The tester's other proposal was to merge surveys in the gateway. Sessions run on several goroutines, so that needs a lock and a way to wake them, and the core already had the merging.
To keep a survey for each group, and only gather their replies in the core, would cost the loop a step for each group and each unsubscription.

**Cost.** A survey now lasts as long as its slowest group, and the next waits for it. An unsubscription waited for that group before too, and its limit of 1 s is the same. A burst of 500 takes 0.05 s.
An overload that outlasts the command's time can still drop messages, which is [A503](A503-unsubscribe-drops-published-messages.md).

**Tests.** `TestAFullInboxRefusesNoLook` in `internal/node`, and `TestAnUnsubscriptionAsksAllOutboxesWithOneCall` and `TestAnUnsubscriptionTakesNoRefusalForAnAnswer` in `internal/gateway/session`. All three failed first, the second with `it made 120 calls`. Both of the tester's scripts pass.
