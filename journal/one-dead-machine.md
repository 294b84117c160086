# One dead machine: each aim, and whether it is met

The work on membership had seven aims, and four ways of showing them. This page checks each against `144f8669`, on 2027-01-09. A model ran and wrote all of it.
Real processes ran on loopback, on two cores of a busy machine, so the times are rough.

| Aim | Met? | Evidence |
| --- | --- | --- |
| 1. A catalog; a dead machine stops no group in which it has no part | Yes, with one limit | See the runs below. Where the catalog cannot answer, as in a cluster of five or six, *two* dead machines still stop a group after a power cut ([M1](bugs/M1-one-dead-machine-stops-every-group.md)). The [model](../test/model/README.md#the-model-of-old-lists) has the catalog on a group's machines, and treats its birth as any group's. |
| 2. No less safe than `3f89889` | **No, in two cases** | [K9's spare](one-silent-spare.md) cannot be had together with aim 1, nor [C1b's last form](bugs/C1b-former-founders-given-to-init.md) with aim 4. Each page has the proof. |
| The cluster ID closes C6 | Partly | A leftover minority no longer captures a node that has writes or a restore to lose, nor an emptied one whose cluster is down, and a restore waits for a leftover majority. An empty node can still join [an earlier cluster that is alive](which-cluster.md#what-no-rule-can-close). `3f89889` is no better there. |
| 3. Healing, and `hold` | Yes | The two deaths below. `TestADeadMachineIsReplacedUnderLoadWithNoNeedlessElection` and `TestAHoldOutlastsRestartsAndADrainedSpareIsNotUsed` on real processes. `TestHealingWaits` and `TestHealingIsInterrupted` in the simulator. |
| 4. A join with one command; commands need only a seed | Yes, with two exceptions | The three joins below, and `test/operations/join_test.go`. `forget` needs a cluster file for the last founders, and a wiped founder may need `--seed` ([U10](bugs/U10-wiped-founder-needs-a-seed.md)). |
| 5. Hosts and racks; the group enforces the rule on zones | Yes | `TestVotersShareNoHostOrRackIfTheyNeedNot`, `TestNoSequenceOfChangesGivesAZoneAMajority` and `TestTwoCommandsCannotGiveAZoneAMajority`. None of those uses real processes. |
| 6. One `vouch` for running nodes | Yes | `TestOneVouchEndsTheWaitOfEveryGroupAfterAPowerCut` and `TestARunningNodeThatAWitnessAccusesTakesNoWord`, on real processes. |
| 7. Nothing grows with the square | Mostly | [The list](catalog.md#what-grew-with-the-square-of-the-nodes) has each item. News of each death still goes to a whole zone, and `balance` surveys every node in each round. |
| 1,000 nodes and 2,000 groups form and idle | Yes | `TestALargeClusterNeedsFewSessionsForEachNode` with `HOLDFAST_FULL=1`: every group was led 1.5 s after the birth and 1.1 s after a power cut, and five idle seconds had no election. It took 141 s and 10 GB, just before the last change to the rule on IDs. |
| `status`, `doctor` and the dashboard within 2 s at 600 | Yes | 1.81, 1.88 and 1.81 s against 600 mock nodes of which some are dead, in one run. On [600 real nodes](six-hundred-nodes.md) the first two took 0.2 and 1.7 s. |
| More rules deleted than added | **No** | The census of nodes, extents and `vouch --current-file` stay, since small clusters and level 3 need them. |
| The design's section on restarts follows from one invariant | Yes | [The design](../docs/design.md#a-restart-is-distrusted) |
| Shown: 15 processes with one dead | Yes | The other groups served 2.7 s after a power cut, 2.3 s after three reboots and 3.2 s after their birth. |
| Shown: healing, joins and the catalog under every fault, with planted defects | Partly | 400 cases of `TestNodesJoinUnderFaults` pass, and every eleventh of the sweeps of healing and of the catalog. Of 1,000 births, one waits by [C20](bugs/C20-old-witness-accuses-a-mended-voter.md). The promise check's `healing-many-relay`, `features-healing` and `features-regroup` pass. **No sweep loses the catalog for good,** and [two of its rules](catalog.md#what-remains) and [one of the ID's](which-cluster.md#what-was-run) have no planted defect. |
| Shown: a machine killed for good under load | Yes | See below. |
| Shown: a power cut with a dead node, on 600 nodes | Yes, earlier | [116 groups had a leader within 4 s](six-hundred-nodes.md). The other four had a voter on that machine. It was not run again for this page. |
| Shown: `3f89889` upgrades under load | Yes | See below. |

## One cluster's life

[one-life.py](spikes/one-life/one-life.py) founds nine nodes and twelve groups with `3f89889`, and runs eight plain clients that increment counters and retry nothing. They leave a node half a second before it is stopped or killed, so a broken connection is not tested.
`replace_after` is 5 s, and a death is a `SIGKILL`, of which the node's watcher tells its peers. These are three runs.

| Stage | Seconds | Writes | Failed or wrong | Slowest write, ms |
| --- | --- | --- | --: | --- |
| Rolling upgrade | 17.0, 15.9, 16.4 | 7,405, 12,094, 6,892 | 0 | 383, 373, 381 |
| `finalize` | 2.8, 2.4, 2.7 | 1,615, 2,009, 1,572 | 0 | 116, 84, 106 |
| Three joins by a seed | 1.5, 1.0, 1.3 | 809, 783, 555 | 0 | 55, 38, 65 |
| A founder dies, until its groups are whole | 13.1, 13.2, 13.0 | 7,051, 6,037, 5,823 | 0 | 69, 143, 109 |
| A second dies | 10.6, 10.0, 10.3 | 6,425, 5,124, 5,096 | 0 | 51, 69, 92 |

No group whose leader lived changed its leader or its term during either healing. An earlier run, on a draft of the change, had no failure either, but one write of its upgrade took 1,407 ms. That was not traced.
