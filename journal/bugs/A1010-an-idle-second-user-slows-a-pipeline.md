# A1010. A second user, even an idle one, slows a pipeline and gets it refused

**State:** partly fixed.

**Found by** a tester, which was a model, on real processes.

**How it showed.** On links of 3 ms, 4,000 `GEOADD`s took 0.2 to 0.5 s with one user. Once the users file had a second, they took 2 s, and 12 of 16 such pipelines were partly refused. BullMQ's `addBulk` failed likewise.

**Cause.** A user's gate begins by taking links and disks for instant, and only a probe corrects that. It probed only while a request waited, and a lone pipeline never waits, since its session cuts each batch to the limit.
A trace showed a second cause. The first heavy batch after a probe erased what that had found, since 32 µs for each unit of its weight were taken off its time.

**Fix.** A gate also probes if its last round was filled, and only a probe takes a request's own work off. These are the tester's script on three cores of a busy machine, with eight pipelines in each run.

| Build | Seconds with one user | With two | Pipelines partly refused |
| --- | --- | --- | --- |
| 0.5.0's gate | 0.24 to 0.68 | 2.0 to 2.1 | 8 of 8 |
| With the probe alone | 0.15 to 0.54 | 1.4 to 2.2 | 7 of 16 |
| With both, which ships | 0.15 to 0.38 | 0.27 to 1.02 | 0 of 16 |

**Rejected.** Starting a gate from its first answer was no quicker, and raised a light user's median beside a flood from 13 ms to 88 in `TestALightUserPassesAFlood`.
Holding nobody back who is alone at a node would free a flood from the light users of every other node. No node knows that a user is alone in the cluster.

**What is left.** Such a pipeline is still two to four times as slow, and the script, which allows three, passed in one run of two. A new gate waits up to half a second for its first probe. We suppose that unusually quick answers also lower its target between probes.

**Test.** `TestALonePipelineGetsItsGateToOpen` in `internal/admission` fails without either part of the fix, and is expected to fail for the first half second. All 120 cases of `TestUsersShareAClusterThroughFaults` pass.
