# Making the full run fit, and what it found in 0.4.0

## The problem

The full run had outgrown its time. The 760 mutants had had no whole run since `fb9de24`, and five other jobs had not run on the poller, the slot moves or the new overload design.

## The mutants

Each of four jobs first ran all fourteen packages with no edit, for five to seven minutes on little more than one core. Each mutant then ran its packages from their first test, and `core`'s take 130 s of processor time.

| Option | Result |
| --- | --- |
| More jobs | Each pays for the first run again. Not tried. |
| Run a package's quick tests first (186 of `core`'s 238 take 18 s together) | 2,691 s, on what was idle of 16 cores. It was used once, to fill the file below. |
| Record the test that caught each mutant, try it first, and run only such tests with no edit | **Chosen.** Two jobs of 453 and 630 s on eight cores. Earlier, fewer mutants took over 3,300 s. |

A stale line in the record costs only time, since the search then goes on as before.

Five mutants survived the first run, and all five now have tests.

- Three had lost their tests: `e2aa9a4` wrote a new test over a file of the same name, and six tests vanished unnoticed. **Only the mutants showed that.**
- Two were hidden by later speed work. An outsider now goes straight to the leader, and a second attempt comes sooner, so the old tests no longer reached their rules. One of these guards against applying a write twice.

Four more failed to compile, because the build cache was trimmed under them. That was the operator's mistake.

## The first run, on `9e82811`

It had the nine jobs that had not run whole on that code, on 16 cores, beside the mutants. The simulator, the model, the fuzzers and the gate's jobs had passed on the same product code, and were not repeated.

| Failure | Cause |
| --- | --- |
| `slow_units`: 20 messages were refused | [L45](bugs/L45-random-loss-taken-for-overflow.md), which `3f89889` has as often. It is marked. |
| `race_slow_units` ran out of time | The simulator's tests run one at a time. They are now dealt out to a process for each core. |
| `promises` and `race_promises`: `absence-rewrites` | The test's narrow line had a way round it (T15). It is fixed. |
| `race_operations`: `doctor` called healthy links full | [T14](bugs/T14-doctor-calls-a-busy-host-full.md), which is open and not marked. |

## The second run, on `6a80578`

All 24 jobs ran on 32 cores, in 3,727 s, and 22 passed. Among those are the whole simulator, every mutant, the models, the release and all the race jobs.
It began on `6a80578`. After 29 minutes its checkout was moved to `871da08`, which adds the import's fix of K161, a tidied test module and the fix of T15. No code of the server changed.

| Failure | Cause |
| --- | --- |
| `promises`: `absence-rewrites` | T15. The job had begun before its fix. The fixed test passed later in the run, with the race detector. |
| `units`: the new test of K161 | It asked Redis to save while Redis was still saving for a replica, before Holdfast took part. It now waits for that. |

Both fixed tests then passed alone. **The gate, on `ec27af9`, failed one of its eight jobs,** in 785 s: the overload of `busy-one-relay` had shed nothing when its time was up.
That is [T16](bugs/T16-busy-sheds-nothing.md), which is open. The gate was not run again.

## The run on the final code

More work followed that run. On `d48c9b1a` the gate failed one test, for [S110](bugs/S110-stop-waits-for-a-flush.md). Five of the simulator's six jobs, the mutants, the release and `race_simulator` passed there.
The sixth had failed for [P40](bugs/P40-lost-acknowledgements-pass-for-loss.md). Both bugs were fixed, and the code was frozen at `b119a3b9`. The outside check ran first, and then `.ci/run full`, in a clean clone on 32 cores.

| Failure | Cause |
| --- | --- |
| The simulator: case 321 of `TestNodesJoinUnderFaults` | [L2](bugs/L2-gray-leader-sheds-and-stays.md), which is older. The case is now marked, and a second model checked that. |
| `loads`: `TestShortSoak` | Probably a wait that the guarantees allow ([T40](bugs/T40-soak-wipes-a-node-that-has-just-rebooted.md)). It is not marked. |
| `operations`: `TestDoctorTellsAFullLineFromALossyOne` | [L80](bugs/L80-narrowed-line-is-offered-too-much.md), which is neither traced nor marked. |
| `race_clients`: two tests | [T41](bugs/T41-two-client-tests-fail-under-the-detector.md), which is neither traced nor marked. |

The other 21 of the 25 jobs passed. The run took 4,299 s, which left no time for the gate.

Two fixes were ready before the run ended, and were left as patches: for [L1's new frequency](bugs/L1-line-with-room-taken-for-full.md), which is a regression, and for [U72](bugs/U72-slow-election-on-slow-links.md).
Each changes timing, and so draws the simulator's cases anew. There was no time to run those again, and the first patch's cost on lines that are really full is unmeasured. They should be the next changes.
