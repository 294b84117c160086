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

## The second search, from `efe1643a`

| Testers | On | Reports |
| --- | --- | --- |
| The core, clients, and the operator's tools, for an hour each | `efe1643a` | 6, 11 and 8, of which two were one bug. The last also listed a few small faults. |
| Three who tried to break the fixes | The fixes | 7, 5 and 5, of which two were one bug |
| Two who tried the later fixes | Those | 2 and 2 |

Most of the later reports were regressions, and three of those lost data. Each is mended or undone, but the last testers still found bugs, so the search is not over.

- **A refusal is also a signal.** Hiding or rewording one kept a library from resending, and also from leaving a node that was cut off (A223, A300).
- **A margin that follows the worst case switches its check off** (Q300, Q301).
- **Where a test dropped a demand, a bug came through** (M32, X31).
- **Level 5 hides level 4 from tests.** A test that runs at the newest level stops covering the older rule. Eight mutants survived, for that and like reasons, and each now has a test.
- **One promise was given up for another.** Messages now pass through the log, so that none is lost in a failover. They therefore reach the disks, which the manual had ruled out (X12).
- The fixes of A266 and Q303 were undone, as worse than their bugs.

### What was not checked

- Many new tests were never seen to fail without their fixes: those of X7, N204, N205, K59, X17, C213, C301, C305, C307, X50, parts of K25 and X6, and most of the gateway's, where "failed before the fix" mostly means the marked test that came before. Few were repeated thirty times, and those of links and elections did not run under the race detector on their own.
- The script of C308 still exits with 1, since the fix only keeps a copy for `salvage`. That of C213 passes only with a new line in the file. C308's stop in the executor, and the first `/readyz` after a restart, have no test.
- No tester has tried the last changes for L301, A223, N217 and S301, or X26 and S17.
- The formats of level 5 were recorded anew, with no second reader.

### The full run

Its jobs ran one by one on seven or eight cores, each on the commit of its moment, and not all of them ran.

| Job | Result |
| --- | --- |
| `race_operations`, `race_clients`, `units`, `slow_units`, `lint` | They passed. `TestHostileScripts` was S300. |
| `mutants` | Eight survived, one of which was still being searched at the job's limit. They ran before most of the fixes. |
| `promises` | One schedule, `disks-many-relay`, was `STARVED` by a stall of 578 ms (X54). It ran before the fixes. |
| `simulator` | Five of its six jobs ran. Four cases were faults of [the checker](test-changes.md#pipelines-in-several-rounds-and-late-changes), one is L302, and **six still fail** ([Q306](bugs/Q306-six-simulated-cases-fail.md)). |
| `loads`, `release`, `model`, `fuzz`, `race_promises`, `race_simulator`, `race_slow_units` | They did not run. |

## What is left to try first

1. Q306, and the jobs that did not run. The lab's tests of X41 to X43 are new in `loads`.
2. Losses and wrong answers with a fix left to try: K59, N200, K25, X14, X12's messages from scripts, X23, Q304, S21 and X16.
3. What the last record left untraced, which [the promises](../docs/promises.md#the-last-check) list. Check its skips of `$` against Q304's margin.
4. Bugs with no attempt in this search, among them C208, S9, U9, U10, X33, K64, K99, L2, L4 and P7.
5. Leads: `/readyz` and `/healthz` hang when a disk's metadata calls stall. X23 may undercount just after a move. A message of 1 MiB closed half of 2,000 subscribers. `TestABurstThatAMajorityCanCarryCostsNoWrite` fails 7 of 16 other seeds, L46's ceiling lies inside its usual range, and L80's mark has none.
