# Toward 50 ms: where the work stands

2027-01-10. **The target is not met.** [The manual](../docs/results.md#large-loads-on-one-machine) has the runs on one machine, and [full-size](full-size.md) those with 2 TB.
On one machine the worst write p99 fell to about a third of 0.4.0's, and a request costs 0.91 of what it did, against a mark of 0.6. The run with 2 TB came before most of these changes, on hosts too crowded to judge 50 ms.

| Work | Page | What is left |
| --- | --- | --- |
| A trace of the whole load, and copies on busy hosts | [whole-load](whole-load.md) | The median is 20 ms, against a mark of 8. Cost still follows turns, and a quiet group costs what it did. |
| Copies, gaps and catching up on busy hosts | [busy-hosts](busy-hosts.md) | It traced the returning zone, below. Collections now set the tail, and the gray row and the return still miss 50 ms. |
| Paced background work, huge pages and ballast | [heap](heap.md) | Scrubs, snapshots, backups and moves keep their own pacers. The ballast that ships was not timed alone. |
| The gateway's common path | [short-path](short-path.md), [other-interfaces](other-interfaces.md) | It gained a third of what the spike had. Pipelines, `MULTI` and large values are [no slower than 0.4.0](work-in-the-gap.md#the-other-interfaces). |
| Request IDs in pages, trees and scripts | [id-pages](id-pages.md), [script-effects](script-effects.md) | Only the mark of GEO is met. |
| The core's garbage, and two more packages | [cost-of-the-core](cost-of-the-core.md), [splitting](splitting.md) | The origin and the topology are still in `core`. |
| A backup is one cut | [one-cut](one-cut.md) | It has not run at size. `doctor` does not show an abandoned cut. |

## The rows of failures

The lab has a scenario for each row of the target. They ran only on this build, and none was tuned to. Two things show in their timelines:

- **A returning zone is the worst case.** For three seconds after five nodes restart, the p99 is 150 to 890 ms, and worst for that zone's own clients. The lab also ran 20 ms late then, so the shared cores are part of it. We did not trace it. A wiped node's return shows no such wait, so the 340 ms that 0.4.0's clients waited there did not recur.
- **A silent zone costs four seconds of 100 to 2,700 ms,** mostly while its clients time out and make new connections. The row is judged from the fourth second, in which the p99 was still 100 to 300 ms.

Our first clients that hedge had no bound. On a host that withheld half of the time, they sent 64 million hedges for 5.7 million requests. Each request is now hedged once at most. That whole series failed on that host, and says nothing of the product but that it gave no wrong answer.

## What stands in the way

1. **The simulator's screen fails most changes of timing, whatever they are.** Of ten sweeps of combined changes that ran to their end, three passed. One failed by a fault of its own change, and others found [K620](bugs/K620-a-snapshot-over-a-longer-log-shortens-ttls.md), [F710](bugs/F710-a-second-freeze-is-hidden.md) and [C710](bugs/C710-a-freeze-during-a-promotion.md).
   Most were needless resignations, writes in doubt on full lines, and the ceilings of L1 and L46, which unchanged code also passes only by its seeds. Four finished changes are therefore patches in `spikes/`: [the fix of K710](bugs/K710-a-rise-in-delay-is-counted-twice.md), a read in four packets, early commit for a node outside a group, and a longer target for copies. Those faults [have since been traced](luck.md).
2. **A request's cost is spread thinly,** over turns with cold caches. The profile is flat, and the machine is full at 25 cores. One thread for all of a node's work is the design to try again once a request is a third cheaper.
3. **A Raft of our own** would save 60% of the allocations, and 2 to 3% of the time. It is a patch, since that did not seem worth giving up a library with a long record in the field.

## How the changes were checked

A sweep took five to ten minutes, so the changes that waited were swept together, and not one at a time. Several were merged after such a sweep had failed, once its failing cases passed on their own branch. The whole screen has since passed on the merged code.

A model tested on real processes throughout ([its page](outside-test-of-speed-work.md)), and read most changed tests. It judged four to be weaker ([test-changes](test-changes.md)). The gateway's three rewritten tests, those of the ballast, and the longer absence of T710 have had no second reader.
The tests of the ballast were rewritten for its new design. `.ci/run full` was not run.

On a loaded machine, `TestDoctorNamesEachFault/loss` once named one link in place of a zone. That is [O870](bugs/O870-a-stutter-hides-lossy-links.md). These tests, and the keys of T711, were [read later](test-changes.md#a-second-reading-of-the-speed-works-last-changes).
