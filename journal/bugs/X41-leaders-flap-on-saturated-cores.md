# X41. On saturated processors, leaders change with no fault, and more requests fail

**State:** open.

**How it showed.** The lab showed it in [these runs](../leaders-on-saturated-cores.md), of builds before `9e828116`. The simulator does not model processor time.

**Cause.** The changes that were traced were handovers for poor paths. Those with no fault were not traced.

**What was tried.** [H40](H40-handover-when-all-links-are-slow.md), [H50](H50-starved-fleet-collapses.md) and [L203](L203-leaders-resign-on-slow-lossy-links.md) have changed those rules since. H50's runs still lost leaders.

[X46](X46-leader-resigns-before-the-relay.md)'s fix has since made two brief spells of trouble count as one. The five runs in [X43](X43-lossy-links-on-busy-cores.md), from before that, changed no leader.

In [later runs](X43-lossy-links-on-busy-cores.md#clients-that-hang-up-make-the-collapse) no leader changed under clients with the recommended timeout, where `3f89889` changed 19 to 105. With clients that hang up after 500 ms, up to 136 did.
The reasons were read for four such runs, and every leader that resigned did so for `no-majority`. In the one whose evidence was read, nine nodes lost all their peers within a tenth of a second of each other.
We take that for the lab's proxy, which carries every link, standing still for over 400 ms, but did not measure it. To the nodes that is a cut network.

**Left to try.** Give the proxy a core of its own, and see whether any change is left.

**Test.** `TestSaturatedCoresMoveNoLeader` in `internal/lab/scenario` is marked. Three runs on two cores did not show the bug.

**What a user would see.** Leaders change under load, with no fault or beyond those that a fault explains. Starved nodes can also fail to elect anyone.

**What it takes, and how often.** The nodes' processors are saturated. One run with no fault changed 8 leaders. Runs with lossy links changed up to 136 if clients gave up after 500 ms, and none with the recommended timeout.
