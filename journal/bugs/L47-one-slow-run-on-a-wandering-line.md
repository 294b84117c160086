# L47. A late host makes a node gather on lines that are only slow

**State:** partly fixed. `3f89889` does not gather.

**How it showed.** The referee's `hard/wandering-delay` had a headline of 657 ms at seed 3, against a mark of 500. Seeds 1 and 2 had 208 and 207. No request failed. The host was short of processors during that batch.

**Cause.** It came with the fix of [H50](H50-starved-fleet-collapses.md). A node gathers its packets when some host is late and all its links are slow. For a node that is alone in its zone, slow lines are enough for the second condition.
So a moment's lateness, of any host, made it drop its copies and space its packets for two seconds. Its clients then passed their 500 ms, and retried.

The run that showed it left no trace, so this is an inference. [Staged runs](../too-narrow.md#l47-gathering-and-not-resting) gave the same headlines, and `7f1ec8e1` did not. Our first suspect was the new rule of resting, but no follower rested in any traced run.

**Fix.** A node that is alone in its zone never gathers.

**What is left.** A node whose zone has others, but none that shares a group with it, is just as blind. It still gathers, because that is a large cluster's shape, and a large cluster collapses without gathering.
With ten simulated nodes in five zones, writes then take about 650 ms where a round trip takes 160.

**Cost.** A cluster with one node in each zone no longer gathers at all. The lab's `overload` showed no difference beyond its noise. On four cores, `crossing-clients` [may fail more](../too-narrow.md#the-three-marks-at-b119a3b9).

**Test.** `TestLateHostsKeepTheCopiesOnSlowLines` in `internal/sim` failed in 24 of 24 cases without the fix, and fails in none with it. `TestLateHostsWithNoLinkInTheirZonesKeepTheCopies` shows what is left, in 24 of 24, and is marked.

**Review.** There has been none.

**What a user would see.** Writes take three or four round trips, and not one, for a few seconds.

**What it takes, and how often.** The lines between zones are slow and lossy, a host is short of processors, and a node shares no group with the other nodes of its zone.
