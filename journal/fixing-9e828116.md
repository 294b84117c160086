# Fixing the bugs of `9e828116`

2027-01-09. Current. Each [bug](bugs/README.md) has its own file. This page has what they taught together. All testers and readers were models.

## The problem

Testers had shown 72 new bugs in the release, on real processes. The work that followed the release had not passed the gate ([T42](bugs/T42-fake-clock-crashes-the-detector.md)), and its commits were lost. Its files were kept, as `e5802c59`.
It had also changed what level 4 stores ([V1](bugs/V1-level-four-changed-after-its-release.md)). So a release must pin its formats on the day that it is made.

## What the testers found

| Tester | On | Finds |
| --- | --- | --- |
| The core, and every promise | `e5802c59` | 5 |
| Clients and libraries | `e5802c59` | 10 |
| The operator's tools | `e5802c59` | 7, of which the first tester also had 2 |
| Five who read the fixes, and tried to break them | The fixes | 33 |

The first three each stopped after about 47 minutes. Most of the last 33 were faults in the fixes themselves, though those had passed their tests and their first scripts.

- **A fix that matches the script is often too narrow.** One node could confirm a wrong cluster file ([V3](bugs/V3-commands-go-by-a-wrong-file.md)), and TLS renewed the date of a closed client's input ([A202](bugs/A202-closed-clients-commands-run.md)).
- **Two fixes of one symptom can cancel.** The Go client resolved `$` itself, and so bypassed the node's fix ([A204](bugs/A204-go-client-cuts-waits-off.md)).
- **Some cures were worse, and were undone.** Wider notes of watches aborted correct programs (A261). The fixes of C208 and of the rest of S9 stopped groups that the release recovers (C240, C241). Their patches are in [spikes](spikes).

Nobody has yet tried to break the second fixes: S240 to S244, C242 to C244, A260 to A265, U270, U271, L240, and the last changes for V3, M202, X8, A204 and A207.

## The full run did not finish

Its jobs ran one by one while the fixes were made, each on the commit of its moment, and on two to four cores where they should have eight.

| Job | Result |
| --- | --- |
| `release`, `loads`, `fuzz`, and the gate's `operations` and `lint` | They passed. |
| `units`, `slow_units`, `race_sample` | One test of each failed, through a change for V3, M203 or A207. Each is mended. |
| `model` | Every search was safe. Three planted bugs no longer showed after K9b's fix, and [were changed](test-changes.md#the-census-and-membership). |
| `race_clients` | **It failed, and is not traced:** `TestHostileScripts`, `TestStockClients` and T41's `TestCompanionOutlivesItsOnlySeed`. Too few cores may be the cause, or for the first, U212's longer scripts. |
| `simulator`, `promises`, `mutants`, and the other race jobs | Only the gate's share ran. |

Four simulated cases failed for liveness on commits in between, and pass only because they were drawn anew. The files of L2, N230 and C200 have them.

## What is left to try first

1. End links of level 3, and offer none below a directory's level. That should close X7, N204 and N205, and deletes the code that only `3f89889` needs.
2. The regressions that two fixes left: moves fail requests from 190 ms and not 250 (N235), and abort while a group's time stands still (A266).
3. The losses with no attempt yet, such as N201 and a jump that spreads through a restore (K25), and the libraries' failures, A223 and A224.
4. Make a deterministic marked test fail once it stops showing its bug, give the older marks ceilings, and write tests for the known issues that have none.
