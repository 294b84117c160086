# Toward 50 ms: where the work stands

2027-01-10. **The target is not met.** [The manual](../docs/results.md#large-loads-on-one-machine) has the runs on one machine, and [full-size](full-size.md) the two with 2 TB.
The second of those had a write p99 of 76 ms without one starved sender, and 352 ms in its worst group and zone, on hosts that withheld 7 to 10% of the time.

| Work | Page | What is left |
| --- | --- | --- |
| A trace of the whole load | [whole-load](whole-load.md) | The median is about 20 ms, against a mark of 8. Cost still follows turns. |
| Copies, gaps and catching up on busy hosts | [busy-hosts](busy-hosts.md), [gray-tail](gray-tail.md), [early-acks](early-acks.md) | The tail is turns, gaps and relays. Collections and flushes were wrong guesses. |
| Failures at the peak | [failover-at-peak](failover-at-peak.md) | A returning zone's first second is slow, and [H964](bugs/H964-a-starved-survivor-and-a-dark-zone.md) is only partly fixed. |
| Paced background work, huge pages and ballast | [heap](heap.md) | Scrubs, snapshots, backups and moves keep their own pacers. The ballast that ships was not timed alone. |
| The cost of a request | [short-path](short-path.md), [id-pages](id-pages.md), [script-effects](script-effects.md), [work-in-the-gap](work-in-the-gap.md) | Only the mark of GEO is met. A quiet group costs what it did. |
| Large clusters, and compressed copies | [crowds](crowds.md), [full-size](full-size.md) | Rebuilding from several senders, writing a third less, and the packets of a request. |
| Early commit for a node outside a group | [early-commit](early-commit.md) | Its processor time was not measured. |
| Commands across slots | [loans](loans.md) | The wait is 3.6 times a plain one's at 20,000 a second, and [some requests fail](bugs/H973-crossing-assignments-fail-at-the-peak.md) at the gray peak. `WATCH` takes one slot. |
| A backup is one cut; a history; object storage | [one-cut](one-cut.md), [history](history.md) | The history has not run at size, or against Amazon's S3. `doctor` does not show an abandoned cut. |
| Shared clusters | [fair-shares](fair-shares.md), [notifications](notifications.md) | A light user's p99 misses 50 ms beside a flood over many groups. [A919](bugs/A919-a-made-up-command-gets-anothers-reply.md) can show one user another's reply. `DUMP` refuses streams. |
| Full disks, interrupted commands and planned reboots | [planned-reboots](planned-reboots.md) | A seal that is left with peers was argued, and not modelled. |
| Splitting `core` | [cost-of-the-core](cost-of-the-core.md), [splitting](splitting.md) | The origin and the topology are still in it. |

The product has 126,582 lines and 1,513 constants. That is 17% and 170 more than 0.4.0, where the aim was under 15% and none. The history alone took 3,270 lines, against a budget of 1,900.

## The rows of failures

The lab has a scenario for each row of the target, and [the results](results-of-0.5.0.md) have the last runs of all of them.

Two gray loads that nobody had tuned to were slower there than in 0.4.0's one run, on a host that withheld more from ours. `MULTI` costs a sixth more than it did, and a profile showed no one cause. **Settle those first.**

A silent zone costs four seconds of 100 to 2,700 ms, mostly while its clients time out and make new connections. The row is judged from the fourth second.

Our first clients that hedge had no bound. On a host that withheld half of the time, they sent 64 million hedges for 5.7 million requests. Each request is now hedged once at most.

## What stands in the way

1. **The machine is full at 25 cores, and the tail follows the time that its host withholds.** The healthy row is near 50 ms on a quiet host, and mostly misses once two cores are stolen.
2. **A request's cost is spread thinly,** over turns with cold caches. No function of ours takes 2.5%, and savings turn into more turns. One thread for all of a node's work saves 6%, and lengthens the tail.
3. **A Raft of our own** would save 60% of the allocations, and 2 to 3% of the time. It is a patch. We kept the library for its record in the field.
4. **The simulator's screen still fails many changes.** Of fifteen sweeps, five passed. Three failed on [L802](bugs/L802-a-jump-in-delay-passes-for-an-outage.md), which is fixed, and three on one test that a new command had broken. [Luck](luck.md) lists the marks that can still fail by chance.

## The last hangs that testers found in 0.4.0

None is an open bug of its own.

- A cluster file does give nodes back the addresses that they left by a seed, with a line that their logs name ([M895](bugs/M895-a-file-cannot-give-back-an-address.md)).
- After a power cut, a group waits for a node that was appended to the cluster file and has never run. That is the deliberate wait of M1, and `doctor` names the commands that end it ([M945](bugs/M945-doctor-advises-forget-with-no-leader.md)).
- `vouch --accept-loss` succeeds on a sound disk of a node that joined. Such a node began empty, as a wiped one does, and a replica that it lacks leaves no trace. So a refusal could leave a group with no way out.
  The command says that nothing is known to be old, and that it accepts only the loss of the replicas that the disk lacks, for one start. That is what `offerEmpty` does, so we changed nothing.

## How the changes were checked

In the first part of this work, the changes that waited were swept together, and not one at a time. Later, each change of timing had its own sweep, but for two for large clusters. Several were merged after a failed sweep, once the failing case had been traced to another change.
The last few were swept side by side, on different bases. The whole simulator then ran on the merged code: [the full run](full-run-of-0.5.0.md) says what it found.

A model tested on real processes throughout: [the speed work](outside-test-of-speed-work.md), [the new capabilities](outside-test-of-new-capabilities.md), and [the release](promises-of-0.5.0.md).
Commands across slots, the history and shared clusters each had the 30 minutes that we ask for. `restore-tags` had 11 in the last check, and waves of reboots 7. C601 was tried through freezes, but no machine's memory was restored.
The verdicts on changed tests are in [test-changes](test-changes.md).
