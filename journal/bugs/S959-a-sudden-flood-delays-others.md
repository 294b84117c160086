# S959. The first moments of a flood delay other users

**State:** open.

**How it showed.** In the simulator a leader applies 6,000 writes a second, and a flood begins at two nodes. A light user's p99 in that first 600 ms is far over 50 ms. On real processes the slowest write of a run is often in its first 200 ms.

**Cause.** A user's gate begins with room for 1,024 commands, and learns only from their answers. A leader that they put behind sheds any user's writes, and those are tried again after 200 ms.

**What was tried.** Gates that begin at 128 or 256 gained little on real processes. When links slowed to 100 ms, an innocent user's p99 went from 0.4 s to 1.6 with gates that began at 128.

**Left to try.** Tell the leader which writes come from a user with little under way, and let those pass its queue.

**Test.** `TestASuddenFloodGetsNoLightUserRefused` in `internal/core` is marked.
