# Fixing what an audit and testers found in 0.4.0

An audit by a model went through the 31 listed losses and wrong answers of 0.4.0. It found that several "no fix is possible" were false, and testers, also models, found more. This page says where each stands.

## What was fixed, and what it cost

| Fault | Design | Cost |
| --- | --- | --- |
| A write that got `UNKNOWN` landed late | [write-expiry](write-expiry.md) | A cut-off follower says `UNKNOWN` after 2.5 s, and not 0.4 s. |
| `import` verified wrong data | [import-fails-closed](import-fails-closed.md) | A classic resharding stops `--follow`, and a newer source exits with 1. |
| Scripts' messages left commit order | [ordered-messages](ordered-messages.md) | One connection's pipeline over many slots falls from about 12,000 a second to 470 ([A600](bugs/A600-publishing-pipelines-take-turns.md)). An `UNSUBSCRIBE` drops another connection's last message in 13 to 27 tries of 60, against 3 ([A503](bugs/A503-unsubscribe-drops-published-messages.md)). |
| Wall clocks moved relative TTLs | [ttl-clock](ttl-clock.md) | A TTL stands still in an outage. A plain `SET` took 72 µs against 66, on a busy machine and with ranges that overlap. |
| A failed `WATCH`, a refused bulk load, and `DBSIZE` | [C600](bugs/C600-a-failed-watch-drops-a-later-transaction.md), [A8](bugs/A8-resent-pipelines.md), [K35](bugs/K35-dbsize-added-up.md) | `redis-cli --bigkeys` fails in a zone of several nodes. |
| A frozen machine went on as if it were not | [frozen-machines](frozen-machines.md) | A long freeze can cost the wait that follows a reboot. |
| Crowds of TLS clients locked themselves out | [tls-crowds](tls-crowds.md) | The cluster key also guards resumed sessions. |
| Consumer groups could not be recovered | [stream-recovery](stream-recovery.md) | Some replies are pages. |
| Parts of L1, L2, L6, L7, P7 and K85, and all of L401 and K500 | [suspicion](suspicion.md), [deserting](deserting.md), [feeding](feeding.md) | Leases on slow links are shorter. The whole load was not measured with them. |

The audit expected about 1,300 lines to go, and the product grew by about 5,400, or 5%. Level 5's notices must serve until `finalize`, and absolute deadlines still need the rules on wall clocks.
We took its other verdicts as they were, and added no rule for those bugs.

## What the testers did

Three models that had written none of the code tried the fixes on real processes: one for about an hour across all but the frozen machines, and two for 26 minutes each. So no tester gave any one fix 30 minutes.
They lost no acknowledged write. They found four wrong answers in the new code, which are fixed (K603, I609, and A611 twice), two gaps in fixes, which are closed (N218 after a move, and keys that a migration had stranded), and A600 and A610, which are open.
The simulator found K601, K602 and K604. Nobody tested the changes to links and elections from outside.

These were each seen, and not traced:

- One bulk load had a missing or misplaced push, before writes had an expiry. It did not recur in 14 runs.
- Filling all of a new group's disks sometimes stalls it, and gives no `OOM`. 0.4.0 does that too.
- One wiped node was not ready after 60 s, while a group's disks were full.

## What is left

1. [C601](bugs/C601-a-restored-leader-forks-its-log.md) and A503 have since been narrowed, and their files say what remains. A503 no longer shows without a fault.
2. The checks that [the second reading](test-changes.md#a-second-reading) found lax have since been [made strict](test-changes.md#checks-that-were-laxer-than-the-product).
3. L1, L2, L6, L7, P7 and K85 keep their marks, and [P610](bugs/P610-a-leader-with-only-slow-paths-stays.md) is newly listed. The sweeps' rate of failure on fresh cases was not measured again.
4. `.ci/run full` was not run. Case 15 of `TestRequestsGoRoundATransfer`, which only it plays, took 44 ms against a limit of 40 shortly before the last change to links, and has no mark. `TestABurstThatAMajorityCanCarryCostsNoWrite` is one case from its ceiling, and L6's mark showed in only 2 draws of 12.
5. Every new or reworded mutant has since been run, and [four had survived](test-changes.md#the-mutants-that-had-not-been-run).
6. Full clusters, interrupted commands, planned reboots, L4 and X42 were not begun. [Splitting](splitting.md) says what is left of that.

## Checked again before the release

At `ed4e8054`, with the fix of K900, a model ran the testers' scripts again. All passed: the audit's two, the one for the order of messages, four on other systems' sources for `import`, four from a trial as a user, and eleven older ones on `import`.
The sources were Redis 7.0 and 8.8, Valkey 9.1, and a proxy that stood in for Redis 8.12. No test is marked for A504, K25, K35, K400 or N200, nor is that of the refused bulk load.
A266, C3, F600, N218 and N222 have marks for what their files say is left.

Five later fixes had had no tester on real processes. A model that wrote none of them staged each in the lab, and also on a build with that fix's mutant, to see whether the staging could fail. Its script was not kept.

| Fix | Staging | With the fix | With the mutant |
| --- | --- | --- | --- |
| [F710](bugs/F710-a-second-freeze-is-hidden.md) | A leader that one peer does not hear is frozen two to four times, and a write reaches it after its `UNKNOWN`. | None of 6 ran. | 2 of 6 ran. |
| [K800](bugs/K800-a-halting-node-says-unknown-early.md) | Two of three nodes are frozen alike. One forwards a write over a slow link, and then hears the third. | It halted, and said `UNKNOWN` after 2.5 s, 3 times of 3. | It said so within 0.1 s, though no such write then ran. |
| [K620](bugs/K620-a-snapshot-over-a-longer-log-shortens-ttls.md) | A deposed leader with a long lost tail misses 90 MB with an archive of 1 MiB, and is made leader as it returns. | A lock of 25 s was kept, twice. | It ended 23 s early, twice. |
| [A503](bugs/A503-unsubscribe-drops-published-messages.md) | Commands, scripts and transactions publish, and another node's connection then unsubscribes. Links are slow, lossy or uneven, or leaders move. | None of 43,260 messages was lost. | With uneven links, 6 rounds of 375 lost some. 0.4.0 lost some in 337 of 915, and in every setting. |
| [C601](bugs/C601-a-restored-leader-forks-its-log.md) | A deaf leader is frozen for 12 s under load, seven times. Up to four others lose power, its wall clock may stop, and it may be killed as it halts. | None of 26,553 writes was lost or doubled, and the replicas agreed. | Not run. |

So C601 was tried only from the side of a mere freeze. Nothing here can restore a real process's memory, which the fork needs.
The lock of K620's staging ended 280 and 375 ms late, which led to [K902](bugs/K902-a-follower-that-was-away-counts-late.md).

## A lesson on time

Processors ran out before anything else did. Six changes of timing each needed a sweep of about 2,000 core-seconds, on one machine, so most were swept on a base that was out of date by the time they landed.
Five failing cases so reached the main branch. One sweep of the merged tree, kept running, would have cost less and found them sooner.
