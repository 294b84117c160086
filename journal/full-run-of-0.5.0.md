# The full run of 0.5.0, in parts

2027-01-10. **`.ci/run full` has not passed on this release, and was not run as a whole.** On the 32 Xeon cores that we had, we reckoned that it needed 90 minutes with nothing beside it, which left no time for fixes and the gate.
So its jobs ran one by one, beside other work, on three commits. The gate itself took 39 minutes beside the simulator.

| Job | Commit | Result |
| --- | --- | --- |
| `fuzz` | `ed4e8054` | It passed. |
| `mutants` | `ed4e8054` | Five failed, and [all five are mended](mutation-check.md). The job was not run again. Later rules' mutants ran singly. |
| The whole simulator | `81865224` | 340 of 344 tests passed. See below. |
| The gate | `81865224` | One test [met a deadline](test-changes.md#two-changes-after-the-last-gate-but-one) under the race detector. |
| `model`, `release`, `race_clients` | `edbdd44e` | They passed. `release` installs the package, and the program from a local Git URL. |
| `units` | `edbdd44e` | One test of BullMQ failed, and [was replaced](test-changes.md#bullmqs-job-is-judged-by-its-state-if-its-worker-has-no-event). |
| `loads` | `edbdd44e` | Three packages passed. The lab [panicked](bugs/T974-the-lab-panics-after-adding-groups.md) in the fourth, so its soaks did not finish. |
| `race_operations`, `race_simulator`, `slow_units` | `edbdd44e` | They were stopped before their ends. |
| `promises` in every layout, `race_promises`, `race_slow_units` | | They did not run. The gate has each schedule in one layout, and [the outside check](promises-of-0.5.0.md) ran others. |

`operations`, `race_sample` and `lint` are in the gate. The first of those opens the data and backups of levels 1 to 5, and rolls a cluster of 0.4.0 up, back, and up again.

## The simulator's four failures

| Test | Cause |
| --- | --- |
| `TestScriptsMessagesUnderFaults`, two cases | The check waited for a removed group: [T970](bugs/T970-the-simulator-waits-for-a-removed-group.md), which is fixed. |
| `TestSchedulesFromOlderLevels`, one case | The check took a date for a count: [T971](bugs/T971-a-dated-ttl-is-judged-as-counted.md), which is open. |
| `TestOutages`, one case | More traffic after an outage: [L972](bugs/L972-more-traffic-after-an-outage.md), which is not traced. |
| `TestLinesTooNarrowForTheLoad`, three cases | A few requests were not refused cleanly on overloaded lines, as in [L8](bugs/L8-deep-buffer-leaves-writes-in-doubt.md). |

Of 120 cases of the last, 3 failed at `ed4e8054`, 3 before and 3 after [the repairs on short lines](gray-tail.md), and 5 at `81865224`. So it is no new fault, and a whole run will seldom pass until L8 is fixed.

**Jobs that only the full run has go stale unseen.** Three of the failures above were certain, and had outlasted many gates. The gate should take turns among those jobs.
