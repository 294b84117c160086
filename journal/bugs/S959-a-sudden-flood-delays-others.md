# S959. A flood delays other users as it begins, or if it covers many groups

**State:** open.

**How it showed.** In the simulator a leader applies 6,000 writes a second, and a flood begins at two nodes. A light user's p99 in that first 600 ms is far over 50 ms. On real processes the slowest write of a run is often in its first 200 ms.

**Cause.** A user's gate begins with room for 1,024 commands, and learns only from their answers. A leader that they put behind sheds any user's writes, and those are tried again after 200 ms.

A flood over 30 groups has that room 30 times. Its gates then take their own queue for a slow disk, and stay open. With three nodes on two cores, the light median was 74 to 390 ms throughout. [A partial fix](../fair-shares.md#a-flood-over-many-groups) got innocent writes refused.

**What was tried.** Gates that begin at 128 or 256 gained little on real processes. When links slowed to 100 ms, an innocent user's p99 went from 0.4 s to 1.6 with gates that began at 128.

**Left to try.** Tell the leader which writes come from a user with little under way, and let those pass its queue.

**Test.** `TestASuddenFloodGetsNoLightUserRefused` and `TestAFloodGainsNoLongerQueueByManyGroups` in `internal/core` are marked.

**What a user would see.** One user's writes wait for hundreds of milliseconds as another's flood begins. Beside a flood over many groups that can last.

**What it takes, and how often.** The flood starts at full strength, and the leader needs over 50 ms for a thousand of its commands from each node to each group.
