# Checking the promises with cold data, births and crowds

2027-01-09. The checker was a model that wrote none of the node's code. It did write that day's decoder for the import, and the fix of U41.
From [the second reading](#a-second-reading-of-two-designs) on, the checker was another model, which wrote none of Holdfast's code.
[docs/promises.md](../docs/promises.md) has the promises and the last result, and [the check before](promises-of-level-4.md) describes the mixtures.

## The problem

That day's changes were in places that no recorded load reached. A leader now fetches a wide write's keys before it proposes it. A store may say that a key is absent without asking Pebble.
Scans jump over runs of deleted keys, a node without a cluster ID ignores strangers, and new connections may wait in a lobby. Every record so far had also come from the check's own client.

## What was added

These are [spikes](spikes/promise-mixtures), since they need `strace` and redis-py, and CI does not run them. All but the births keep the usual load and its checks, and add their own.

| Test | What happens | What is judged besides |
| --- | --- | --- |
| `TestCold` | Each read of a disk takes 1.5 ms more, and the cache has 4 MiB. Nodes are killed, paused, cut off and wiped, and in half of the runs slots move. | Scripts that write 25 cold keys keep their place in a pipeline. Owners of 6,000 counters, and of four collections that lose or expire thousands of members, know every reply. |
| `TestBirths` | Cuts and kills strike five to nine nodes as they are founded or finalized, under load from the first moment. Two are then wiped. | All become ready with no operator. |
| `TestImpatient` | Up to 4,000 clients hang up after 100 ms and call again, on lines that are too narrow, through faults. | |
| `TestStockCrowd` | 1,500 clients retry at once, beside bulk loads and faults. | |
| `TestMixedReleases` | Each restart may bring a node back on the level 3 release or on this one. | |

In all but the births, go-redis, plain and as a cluster client, and redis-py's plain client append to shared ledgers under `ONCE`, with the advised timeouts. Their record is judged for lost, repeated and misordered writes and stale reads.
`TestCold`, `TestImpatient` and `TestStockCrowd` saturate their two cores, so **they judge answers, and no limit on time.**

## Planted defects

| Defect | Caught by |
| --- | --- |
| A store does not note the keys that it has written since it copied its filters | The nodes themselves: their state hashes differed within seconds, and the run could not go on. |
| A key that is set inside a run of deleted keys leaves that run marked (**missed twice**) | `TestCold`: a hash listed 299 of its 1,505 fields |

The second was first missed because the only hash soon had a field with a life, and so was stored as a tree. It was missed again because fields are stored in order of hash, so deleting a range of names leaves no long run.
The load now also deletes all but ten fields. No defect was planted for the other tests.

The first run of `TestImpatient` spread its clients over five nodes, and no lobby opened. At one node, 428,000 connections waited in it.

## Before the freeze

The tests ran in turn on two cores, each time with a new seed, on builds from that hour. Two of those merged work that had not yet landed.
33 runs of that loop, with the mixtures among them, recorded 1.2 million answers, and all passed. An earlier run found [U41](bugs/U41-move-slots-never-looks-again.md), in which `move-slots` waited in vain.

35 schedules of the independent check ran on two cores, though many ask for three or four: 16 on the code of `7f1ec8e` with seed 15201, 13 on `3baccb8` with seed 20801, and 6 on `e5ed49a` with seed 3001.
None lost a write or gave a wrong answer, and 29 held. These did not:

| Schedule | What happened |
| --- | --- |
| `absence-slow` | The returning node took 27 s to be level, and 3,173 writes failed meanwhile ([P7](bugs/P7-slow-returning-node.md)). |
| `power-sealed` | Three nodes waited for the other two after a power cut. That promise was withdrawn with the fix of P1. |
| `heavy-flood` | One small write of 1,644 got `TRYAGAIN`. |
| `once-few-relay` | Three repeats got `UNKNOWN` from a connected majority, after about a second. Other nodes said `EXPIRED` of each of those IDs at about that time. A later trace of this schedule found [U70](bugs/U70-expired-id-in-a-failover.md), which fits. |
| `ref-narrow-lossy`, `ref-failover-machine-dies` | Undecided. Nearly every request failed, and the referee, which shared the two cores, ran about a second late. |

## A second reading of two designs

Nobody had reviewed [the copied filters](absent-keys.md) or [what a full line changes](too-narrow.md). The reading looked only for lost writes and wrong answers, and found none. These were its suspicions:

| Suspicion | Why it is safe |
| --- | --- |
| A batch reaches Pebble just as the first set of recent keys is made, or a new one | Keys are noted after the commit, so a key that misses the new set is in the flush that follows it. |
| A key enters Pebble by another way | A snapshot and its later changes are flushed before they are adopted, and the copy is dropped first. Adding checksums and removing a mask rewrite only keys that exist. Moves use ordinary batches. |
| An older release left a table that spans two groups, of which the copy would list only the first | Tables have been split by group since before level 1, and older data cannot be opened. Nothing in the copy checks this. |
| A read that was shed, and is tried again at a follower, shares the mark of an earlier poll | That poll also left after the read began, since its mark is at least the read's ticket. |
| A resting follower answers from old data | A full line changes only which reads it takes, and how long they wait. It must still hold the end of the leader's log. |
| A resting follower counts for a commit | Resting only withholds appends. Credit for acknowledgements is unchanged. |

Three more [spikes](spikes/promise-mixtures/absent_test.go.txt) then tried these, and the import, on real processes. They judge no limit on time. Each passed its first run on `d48c9b1a`.

| Test | What happens | In that run | Planted defects |
| --- | --- | --- | --- |
| `TestAbsentKeys` | Owners add, count, delete and restore runs of keys. Running nodes get snapshots, after a cut and after damage, and then lead. Slots move, and the owners go on in a restored cluster. | 946,400 keys and 9 snapshots | Copying before the flush made `EXISTS` count 16 of 400 keys. Keeping the copy through a snapshot opened a dispute, and the run could not go on. |
| `TestFullLines` | Lines have 30 to 70% of the room that the load took. A leader and a follower are cut off, paused or killed together, or the follower is wiped. | Followers served 1,638 reads behind full lines | If such a follower asks nobody, `no-read-after-a-cut` broke 21 times. If it overtakes writes, `ledger-order` broke 3 times. |
| `TestImport` | The import follows random writes of every type in Redis 7.0, while it is killed, nodes fail and slots move. | 275 keys and 73 moves | None |

A build that renews the filters 64 times as often never finished `TestAbsentKeys`. Its first run reported hundreds of wrong answers, through the checker's own mistake. Its nodes exited as they started, and its clients evidently
reached nodes that a planted defect's run had left behind: the answers stopped when those were killed. With the same seed it then gave no wrong answer to an owner in eight minutes, and was stopped. Its first move had taken
three minutes on two saturated cores, and its second had not ended after nearly four. That was not traced.

## The schedules that the level 3 release failed

They ran on `d48c9b1a` with seed 4109, on four cores of a busy machine, though the referee's and `absence-race` ask for six. None lost a write or gave a wrong answer.

| Schedule | Result |
| --- | --- |
| `wander-one`, `ref-wander-100`, `ref-wander-120` | Held. No request failed. |
| `ref-crossing-clients` | 2.6% of requests failed, where 1% may. The referee called itself saturated. |
| `absence-slow` | The node was level after 16 s, and 654 writes failed (P7). No answer was late. |
| `absence-race` | The node was not level in 40 s, 6,004 writes failed, and a leader changed (P7). No answer was late. |
| `power-sealed` | Three nodes waited for the other two, as they now must. |

## Other runs before the last check

12 more schedules of Mixtures ran on `d48c9b1a`, `f643cd38` and `e1f2f974`, besides four births. One had the race detector, since batches had just begun to be shared between connections.
One got stuck, which is [U71](bugs/U71-new-group-waits-for-a-spare.md). The others passed.

## The last check

It ran once, on `b119a3b9` with seed 833711120, which was drawn after the build. The independent check had 20 cores, and six pairs of cores took the other schedules from one queue.
No write was lost and no answer was wrong. [The manual](../docs/promises.md#the-last-check) has the result, and these are the details.

- **The wandering delay is not mended,** although the rerun above suggested so. `wander-many`, which that rerun left out, gave `TRYAGAIN overloaded` to 1,094 of 26,472 requests, in every second from the 18th to the 28th.
  Two followers were 3 s behind, and no leader changed. [L1](bugs/L1-line-with-room-taken-for-full.md) was first seen in such a schedule, but its remainder is said to last a second or two. The level 3 release refused 3 writes in one run of this schedule, and none in two more.
  It was [traced afterwards](bugs/L1-line-with-room-taken-for-full.md#a-drifting-delay-keeps-a-false-proof-alive): the cause is old, but shows more often now that nodes share their proofs.
- **`ref-crossing-clients` missed its mark in both runs:** 2.6% failed on four cores, and 6.8% on the six that it asks for. The release had failed 19%. [On eight cores of a quiet machine](too-narrow.md#results), a slightly earlier build failed at most 0.4%. The referee called itself saturated both times.
- `absence-slow` held, narrowly: the node was level after 12 s. No answer in the independent check came late, which the release had broken.
- `TestAbsentKeys` checked 2.1 million keys, but took 677 s, against about 180 s on other seeds. Its owners never pause, so a late move or a slow one has more to carry. Where the time went was not measured.
- `TestImpatient` had 191,232 connections wait in the lobby.

The schedules that did not hold were not run again.


## The schedules that did not hold on `b119a3b9`

| Schedule | What happened | Bug |
| --- | --- | --- |
| `wander-many` | With 5% loss and a delay that wandered up to 120 ms, a sixth of requests got `TRYAGAIN` for ten seconds, or 4% of the whole run. The three other schedules with such a delay held. | [L1](bugs/L1-line-with-room-taken-for-full.md), which is more frequent than in the previous release |
| `ref-crossing-clients` | In a burst, with clients that retry through other zones, 6.8% of requests failed, where 1% may. The load generator was short of CPU. | Probably [L4](bugs/L4-retries-keep-lines-full.md) or [L46](bugs/L46-refusals-send-clients-across-a-full-line.md) |
| `absence-race` | A returning node, slowed by the race detector, took 38 s to catch up. The majority needed it, and 5,362 writes failed. | [P7](bugs/P7-slow-returning-node.md) |
| `failover-single-relay` | On links of 250 ms, 46 writes got `UNKNOWN` when their leader was killed. Nodes had just waited for CPU, so this is undecided. | [U72](bugs/U72-slow-election-on-slow-links.md) |
| `power-sealed` | After a power cut of all five nodes, three waited for the other two. The schedule stops there, which leaves five promises undecided. | None: [that promise was withdrawn](bugs/P1-lasting-seal-vouches.md). |
