# X41. On saturated processors, leaders change with no fault, and more requests fail

**State:** open.

**How it showed.** The lab showed it in [these runs](../leaders-on-saturated-cores.md), of builds before `9e828116`. The simulator does not model processor time.

**Cause.** The changes that were traced were handovers for poor paths. Those with no fault were not traced.

**What was tried.** [H40](H40-handover-when-all-links-are-slow.md), [H50](H50-starved-fleet-collapses.md) and [L203](L203-leaders-resign-on-slow-lossy-links.md) have changed those rules since. H50's runs still lost leaders.

[X46](X46-leader-resigns-before-the-relay.md)'s fix has since made two brief spells of trouble count as one. The five runs in [X43](X43-lossy-links-on-busy-cores.md), from before that, changed no leader.

**Left to try.** Repeat the first runs with other work on the same cores, and read the reason for each election.

**Test.** `TestSaturatedCoresMoveNoLeader` in `internal/lab/scenario` is marked. Three runs on two cores did not show the bug.
