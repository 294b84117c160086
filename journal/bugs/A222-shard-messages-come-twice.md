# A222. ioredis's cluster client gets shard messages twice after the slot map changes

**State:** partly fixed. It remains for ioredis before 5.11, and for one that does not give its version: see [A262](A262-an-older-ioredis-loses-shard-messages.md).

**How it showed.** A model tester stopped a node for 12 s. After its return, ten of a subscriber's twenty channels gave every message twice, and went on doing so.

**Cause.** ioredis subscribes at each new owner of a slot, and counts on the former owner to end its subscription. Here any node serves any channel, so both delivered.

**Fix.** A node closes such a connection once its map gives one of the subscribed slots to another node. It checks before each delivery, and once a second. The connection is known by the name that ioredis gives it, so plain clients may still subscribe anywhere.
The tester suggested Redis's `sunsubscribe` push. By its source, ioredis does not subscribe again after that if the map changes and changes back between two of its refreshes. After a close it always does.

For older versions, closing was tried, and was A262. The other choice is to fall silent at the former owner. But a client that has not fetched the new map sends that node nothing different, and would lose every message from then on.

**Cost.** Messages that are published while the client subscribes again are lost. A client that subscribes by a stale map is served for up to a second, and could get messages twice if it refreshes the map within that time.

**Test.** `TestASubscriberThatFollowsTheSlotMapIsClosedWhenItsSlotLeaves` in `internal/gateway/session` failed before the fix. The tester's script passes.
