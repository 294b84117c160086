# S1422. A follower whose disk is slower than its leader's stops under a flood

**State:** open.

**Found by** a model that read the journal, which admitted it in [S101](S101-small-writes-outrun-the-store.md).

**How it shows.** Writes add data faster than the follower's store can flush or compact it, and Pebble stops its writes for seconds.

**Cause.** Writes keep to the rate that the leader's store asks for. A follower's rate does not reach its leader.

**What to try.** Send that rate in the heartbeat, and keep to the highest that a majority can take. The lowest would let one bad disk slow the group. Nothing was tried.

**Test.** `TestAFloodKeepsToTheRateOfTheFollowersStores` in `internal/core` is expected to fail. It shows only the cause, since the simulator has no Pebble.
