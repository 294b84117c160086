# A207. The dispatch example drops a trip, gives a driver two, or stays at a node that is cut off

**State:** fixed.

**How it showed.** One model suspected the first by reading, and a model tester staged all three. The store's answers were right throughout.

- A driver declined by calling `Free`. The trip was offered to her again, and then to nobody.
- A driver's phone restarted, called `Free`, and accepted the offer in its inbox. She was then claimed for a second trip.
- A dispatcher with one connection assigned nothing for as long as its node was cut off.

**Cause.** The second offer had the first's text, so removing the old timer removed the new one. Nothing recorded whether a driver still held her offer. And go-redis keeps a connection after `CLUSTERDOWN`, and uses it for the retry.
The lab's drivers always call `Accept` before `Free`, on many connections, so its checker met none of this.

**Fix.** The old timer goes before the new one is set, and an offer lists the drivers who have been asked. A hash has the offer that each driver holds, which `Free` clears and `Accept` checks. A connection ends at `CLUSTERDOWN`, and the next prefers another node.
With a random node for the next, 2 claims of 752 still ran out of time. A client for each node would have changed the package's functions.

A second tester found that one stale offer in an inbox then kept a driver one offer behind for ever, since each `Free` declined the next. So `Await` skips the offers that she no longer holds (`TestADriverHearsOnlyOfTheOfferThatSheHolds`).

**Cost.** `Free` and `Accept` are scripts, and `Await` makes one more read.

**Test.** `TestADeclinedOfferGoesToEveryDriverInTurnAndCannotBeAccepted` and `TestTheDispatcherLeavesAConnectionOnWhichItGetsClusterDown` in `test/clients`. The three scripts pass.
