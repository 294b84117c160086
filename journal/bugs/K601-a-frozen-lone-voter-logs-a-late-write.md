# K601. A lone voter that was frozen logs a write after its `UNKNOWN`

**State:** fixed.

**How it showed.** Case 1309 of `TestSlotsMoveAmongFaults` drew it, after entries had grown by a few bytes. A group's only voter was frozen for ten seconds. It then logged a write whose client had got `UNKNOWN` seven seconds before. It is a form of [F600](F600-a-write-in-doubt-lands-late.md), and was never released apart from that.

**Cause.** A node takes itself for thawed only when a peer's heartbeat shows it. After a step of its wall clock a leader waits for those, but a lone voter has none to wait for.

**Fix.** A lone voter takes any step of its wall clock for a thaw (`group.isTooLate`).

**Cost.** Writes that are on their way to it at such a step are sent again. A freeze that stops its wall clock too is still not seen.

**Test.** Without the fix, `TestAWriteToAFrozenLoneVoterOverwritesNoLaterOne` in `internal/sim` failed with `SET k old got UNKNOWN, and then overwrote a later write`.
