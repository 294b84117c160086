# A222. ioredis's cluster client gets shard messages twice after the slot map changes

**State:** partly fixed. For ioredis before 5.11, and one that does not give its version, an attempt failed, and no fix is possible.

**How it showed.** A model tester stopped a node for 12 s. After its return, ten of a subscriber's twenty channels gave every message twice, and went on doing so.

**Cause.** ioredis subscribes at each new owner of a slot, and counts on the former owner to end its subscription. Here any node serves any channel, so both delivered.

**Fix.** A node closes such a connection once its map gives one of the subscribed slots to another node. It checks before each delivery, and once a second. The connection is known by the name that ioredis gives it, so plain clients may still subscribe anywhere.
The tester suggested Redis's `sunsubscribe` push. By its source, ioredis does not subscribe again after that if the map changes and changes back between two of its refreshes. After a close it always does.

**The attempt that failed.** [A patch](../spikes/older-ioredis-is-closed.patch) closes older versions too. That was [A262](A262-an-older-ioredis-loses-shard-messages.md): ioredis 5.8 comes back to the same node with the same channels, so it lost messages and still got them twice.

**Why no fix is possible for those.** Such a client keeps its subscription at the former owner, so one of the two nodes would have to fall silent. In one run a single program subscribes at the former owner, and then at the new one.
In another, the first subscription is that of a program which has not fetched the new map, and the second that of a neighbour on the host which has. All their connections have the same name, and ioredis sends nothing that tells one process from another.
The nodes see the same bytes in both runs, and in the second each of them must deliver.

**Cost.** Messages that are published while the client subscribes again are lost. A client that subscribes by a stale map is served for up to a second, and could get messages twice if it refreshes the map within that time.

**Test.** `TestASubscriberThatFollowsTheSlotMapIsClosedWhenItsSlotLeaves` in `internal/gateway/session` failed before the fix. The tester's script passes.

**What a user would see.** A subscriber gets shard messages twice.

**What it takes, and how often.** It is ioredis's cluster client, before 5.11 or giving no version, and the slot map has changed.
