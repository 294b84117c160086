# N211. Some writes to cold keys still hold up their group

**State:** open.

**How it showed.** The fix of [K65](K65-cold-keys-hold-a-group.md) left these forms, as [cold writes](../cold-writes.md) and [collections](../collections.md) say. A sweep over deleted deadlines, and Pebble's own stalls, are not metered either.

**Cause.** The meter cannot count reads of the disk, since every replica must count alike. What the leader has not fetched ahead is read on the group's only state machine.

**What was tried.** Those pages describe the fetching that was built. Nothing more was tried.

**Left to try.** Refuse a write whose fetch has not ended in time, and let the fetch go on for its retry.

**Test.** `TestAWriteIsNotLoggedWhileItsDataIsStillCold` in `internal/core` is expected to fail. It shows only the first form.
