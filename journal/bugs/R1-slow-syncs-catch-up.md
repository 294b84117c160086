# R1. A follower with slow syncs catches up at one append for each sync

**State:** fixed.

**How it showed.** A node with syncs of 250 ms returned after 320 MiB of writes, and its groups needed it. It gained 0.3 MB a second, and they committed nothing meanwhile.

**Cause.** An acknowledgement waits for two syncs, so it always missed the window's target, which was capped at 500 ms. The window stayed at its least.

**Fix.** While a follower's heartbeats say that its disk is late, the target is six times the quickest acknowledgement, up to 2 s (`65222dc`). Raising the cap alone was not enough.
A version that did not ask the heartbeats also acted on slow links, and failed case 82 of `TestSchedules`.

**Cost.** A longer queue on such a disk.

**Test.** `go test ./internal/sim -run TestAFollowerWithSlowSyncsCatchesUpWithoutALoad`. It was seen to fail with the fix reverted. The author ran the first reproduction again twice, and it took 42 and 46 s.
In both runs two leaders resigned. That was not traced, and may be the doing of `strace`, which slowed the syncs.

**Review, by a model.** A second reader checked only that the test fails without the fix.
