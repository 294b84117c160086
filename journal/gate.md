# A short gate, and why it was unsteady

## The problem

One run of CI took 55 to 81 minutes and failed now and then, so that only one of five tries landed, and known losses of data stayed unfixed on main.
The old script gave two stages the whole machine, and ran packages that use one core in turn.

## Two tiers

`.ci/run` is the gate, and `.ci/run full` runs all that CI ran before. Each job has eight cores of its own, and all run even if one fails.
A test goes in one tier or the other by its cost, never because it fails. No limit, workload or seed changed, and nothing is retried.

| Job | In the gate, seconds on up to seven busy cores | What limits it |
| --- | --- | --- |
| Samples and unit tests | 511 | They keep only two cores busy. |
| Operations and upgrades | 506 | Clusters wait, and old releases are built. |
| The promise check, each kind of schedule in one layout | 410 | Schedules take fixed times. |
| The sample under the race detector | 237 | It leaves out the slow packages. |
| Every eleventh simulated case | about 210 | All 142,000 need about 15,000 core-seconds. |
| Lint | about 90 | It mostly compiles. |

On 32 cores the gate passed twice, in 526 and 525 s, and failed once. Its unit tests caught all five planted bugs: no sync, ignored IDs, IDs lost at a restart, trust in any disk, and an endless lease.

## Why runs failed

| Cause | How we knew | Remedy |
| --- | --- | --- |
| Nodes gave up at 2.85 to 2.9 s | Answers took up to 2.96 s beside other work, and 3.06 s under the race detector. | [A deadline of 2.5 s on fast links](deadline.md) |
| The machine was paused | The wall clock jumped by 3 s and by 35 s, and ran 0.5% fast. Seven schedules saw keys expire a second late, or a millisecond early. | The checker measures the wall clock; see below. |
| The same pause | `TestANodeThatWasAwayIsSeenToCatchUpFromTheArchive` failed in that run. | See below. |
| Part of the machine stalled | Stopping three nodes for 460 ms failed `TestAcknowledgementWaitsForAMajorityOfDisks` twice in two tries. Stopping all five did not. | An error is excused by a measured stall. A draft that excused any twenty errors was less strict, and was dropped. |
| A link flooded a full line | The doctor's test failed in 8 of 70 runs. | [L18](bugs/L18-full-buffer-taken-for-a-longer-route.md) |
| The race detector crashed | One test of the gateway died in 13 of 618 runs. | See the reviews below. |

The disk was a wrong guess. The slowest of 17,742 syncs took 81 ms, and no ports collided.

### Judging expiry by a clock that shifts

There were three options. Skipping a schedule whose clock had moved would judge nothing on the machines that test the rule best. Timing expiry by the wall clock would be wrong, since nodes do not believe a jump.
So the checker reads both clocks every 5 ms, records each change of 0.1 ms between them, and allows what the guarantees do:

| The wall clock | A key may be |
| --- | --- |
| keeps pace | never early, and 1 s late, as before |
| is slewed, or steps by under 30 ms | early or late by what it moved during the key's life |
| jumps | late by the jump; early only if a majority was then down together |

Writing that down showed that the guarantees lacked two facts, which they now state. Small steps count as a slew, and a jump back can cost a second more (`spanning`, in `guard/steady.go`). Both come from reading the code.
Three cases are not allowed for: a suspended machine, whose nodes count the sleep while the checker does not; a jump while a group is below level 3; and a restart after a jump while an operator changes members.

### The test of the archive

It ends by waiting for a silent doctor. After a jump of over 2 s the doctor says that the groups hold to steady time, and goes on saying so for a thousand times the jump. That is as documented, and `TestDoctorReportsAJumpOfEveryClock` shows it.
The test runs alone, which would explain why no other failed. This cause is inferred, since the failed run's output was not kept. The tests now leave out that one finding once the machine's own clock has jumped.

## The first runs

| Run | Commit | Result |
| --- | --- | --- |
| The full run, on 16 cores | `4b403ca` | It passed, in 5,128 s. |
| The gate, on 16 busy cores | `bc3cbc4` | It failed: a moved file, a command that now exists, a spike's module, and two cases of `TestDoctorNamesEachFault`. One was [O42](bugs/O42-doctor-blames-the-log-for-a-full-disk.md). In the other, `loss`, a relay in the sender's own zone was named too. **That one has not been traced,** and has not come again. |
| `promises`, `race_operations`, `loads`, `race_clients` | `f63f266` | No test failed. `race_clients` failed for a measurement that skipped itself, which now runs. |
| The gate, on 24 cores | `ba769cd` | It failed for [a race](sick-hosts.md#a-race-that-the-gate-found), which is fixed. |
| The whole simulator, on 28 cores | `b43a12c` | Five cases failed, in 864 s. Two were [O43](bugs/O43-named-copy-lacks-a-census.md), one was a gap in the model, and two are marked as L7 and P7. An earlier run had led to the marks of L8, L10 and K102. |
| The gate, on 32 cores, in a clean clone | `5cd71d8` | It passed, in 601 s. |
| `TestSchedules`, the sweeps of disputes, `units`, `slow_units` and the demo | `5cd71d8` | They passed. |
| The mutants | `5cd71d8` | The run was stopped for lack of time, with 105 of about 520 caught and none missed. |

`race_promises`, `race_slow_units`, `model` and `fuzz` have not run as jobs on level 4. The simulator now needs about 24,000 core-seconds, where it needed 14,000, and a mutant takes longer too, since the tests of `kv` have grown.

## The runs after rows, turns and the catalog

| Run | Commit | Result |
| --- | --- | --- |
| `.ci/run full`, on 16 cores | `fb9de24` | 107 minutes. Only the two jobs of mutants failed ([T12](bugs/T12-five-rules-had-no-test.md)). |
| Four jobs of the gate, on busy cores | `953556a` | Three failures, all fixed: [S23](bugs/S23-status-waits-for-the-manifest.md), [H30](bugs/H30-watcher-misses-an-early-death.md), and a test that took the catalog for a group of keys. |
| `race_sample`, `units`, `slow_units` and `loads` | `aa1a32b` | All passed but four cases of `test/heavy`, whose nodes now have [larger caches](test-changes.md). |
| `race_operations` and `promises` | `bcfb09c` | All passed but two schedules ([M10](bugs/M10-appended-nodes-change-places.md)), which passed after its fix. |
| `simulator`, at first beside other jobs | `d1623d5` | Four cases failed, none for a loss or a wrong answer. Two are now marked, for K102 and L2. **Two still fail:** case 18 of `TestLinesTooNarrowForTheLoad` (L10), and case 30 of `TestRivalOrdersAmongFaults` (O44). |
| The gate, in a clean clone on 32 cores | `8fa8c9d` | It passed in 725 s. The new test of a thousand simulated nodes kept one core for minutes, so it now runs only in the full checks. |
| `lint`, both samples, both screens, `race_clients`, a third of `race_promises`, and `loads` | `fd22d23` | One case of `loads` failed, and is open ([S24](bugs/S24-large-writes-pass-a-gigabyte.md)). That job was stopped after 14 minutes, before its end, for lack of time. |

`model`, `fuzz`, `race_slow_units` and the jobs of mutants have not run since `fb9de24`. Each new mutant was run only by its writer, with narrow tests.

## The runs after the poller and moves of slots

| Run | Commit | Result |
| --- | --- | --- |
| `.ci/run full`, on 16 cores | `1cc2049` | **Stopped after 11 of its 21 jobs,** to give its cores to newer code. Six failed: one of the simulator's, for L10 and O44, both since fixed; the mutants' four, which [tried none](test-changes.md#mutants-meet-only-each-packages-sample); and `race_operations`. |
| The gate, on 16 busy cores | `1737e4c` | Two failures: A34, which is fixed, and a form of C6, which now has a marked test. |
| `simulator` | `8cc468f` | Four cases left writes in doubt. One was K140, which is fixed. Three are marked, for P7 and L7. |
| `model`, and `TestAbsences` | `774df94`, `8ac6142` | They passed. |
| `race_operations`, and `loads` | `78dcea7`, `17875b0` | Both were stopped before their ends, with no failure. `test/clients`, `test/heavy` and `test/stress` had passed. |
| The gate, in a clean clone on 32 cores | `dae28b2` | It passed in 749 s. |
| The whole simulator, as five jobs | `944c69f` | It passed in 1,365 s. Other jobs ran beside its last minutes. |
| `fuzz`, `race_clients`, and the promise check's moves | `944c69f` | They passed. |
| The mutants | `944c69f` | Stopped for lack of time, with 28 of about 780 caught and none missed. |

In the first `race_operations`, the leader of `TestANodeThatWasAwayIsSeenToCatchUpFromTheArchive` listed no followers, so it had probably lost the lead. The test panicked, and ended the job. **That is not traced** ([T13](bugs/T13-leader-lists-no-followers.md)).
The test now prints the history in that case, and passed in the second run.

Not run as jobs on the newer code: `units`, `slow_units`, `race_slow_units`, `race_promises` and the whole of `promises`. The mutants have had no whole run since `fb9de24`.
`simulator -run ^Test[A-L]` takes 1,564 s of its 1,800 on eight cores.

## The gate on shared cores

A gate on `7f1ec8e` shared its cores with other work, at a load average of about 90. Two schedules of the promise check failed as `STARVED`, and it was stopped.

- In `moves-single-relay`, two answers were late, by 21 ms at most, beside stalls of up to 371 ms.
- In `leases-single-relay`, n2 resigned from a bare majority, having had no support from n3 for 420 ms. Their link took 250 ms one way and up to 250 ms the other, which leaves 50 ms to spare.
  In the 450 ms before that, the checker, which carries every packet, stood still for 77, 110 and 122 ms, and n3 waited 116 ms for a processor. That is enough to explain it, though no packet was traced.
  The stall that the message names, three seconds earlier, is only the first that was long enough.

The gate needs cores of its own.

## Hazards that were removed before they failed a gate

CI once refused a change for [T500](bugs/T500-rebalance-is-tested-under-a-rising-load.md). A model then read the tests of `test/operations`, and the newer ones of other packages that start real processes, for what else could fail by chance. None of these three was seen to fail a gate.

| Hazard | Remedy |
| --- | --- |
| Tests compile older releases while others time their clusters. With a cold cache, four such builds ran at once, and each compiled the same packages. | They run one at a time, at a low priority. |
| `CopyDisk` gave a node 10 ms to stop. A thread that is in a sync stops only after it, and a file that vanishes fails the copy. | It waits until every thread has stopped. |
| The import's tests gave Redis a port that the system had just handed out, and could hand out again. | The lab reserves the port. |

## What can still fail the gate

- A limit on time that is missed during a measured stall is `STARVED`, which fails with `HOLDFAST_FULL=1`, and so in the gate.
- On links with a round trip of 350 ms or more, an answer still has only about 120 ms of slack.
- A stall that stops some nodes and neither the checker nor any run queue, as when a host takes away a virtual processor, is not measured.
- A change of timing draws the simulator's cases anew. The sample passed five draws of five, but case 6226 of `TestGrayGraphs` alone failed in 24 of 60, so the full sweep should fail in most draws.

## Two reviews

Both are by a model that wrote neither change.

**"gateway: set no timer for a wait that has no time left" is sound.** With no time left, the old `select` also returned at once, and the `withdraw` that follows decides the outcome in both versions.
The cause is as stated. In a `synctest` bubble, Go runs a timer that is already due on the goroutine that sets or polls it, with the bubble's one race context.

To find the other places, the six packages' tests were run once with a runtime that prints each such timer:

| Package | Timers that were due at once | |
| --- | --- | --- |
| `auth`, `evict`, `storage/faultfs`, `gateway/turnstile` | none | |
| `storage` | 1,231 in the scrub's `sleep`, and 88 in the network of `TestTransfers` | The hazard is real, since two stores share a bubble. Both now avoid such timers. |
| `gateway` | 2, in the stand-in backend of `TestRequestsBehindAStuckOneAreAnsweredInTime` | They are left. One connection's calls set them, and no crash has been seen. |

**"link, doctor: a full line is reported with the queue that made it full" is sound.** `queueAtCut` is read only by the status, heartbeats still carry the recent peak, and backups are still paced by it. It has two small side effects.
A link that is `Full` with neither a queue nor loss gets no finding for its delay either, for the seconds that this lasts. And the metric `link_queue_seconds` now keeps a queue for as long as the link counts as full.
The commit mended the doctor's words only. The same test's other failures were L18.
