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

## The third search, from `4fc21d22`

| Testers | On | Reports |
| --- | --- | --- |
| The core, clients, and the operator's tools, for an hour each | `4fc21d22` | 3, 4 and 6 |
| Three who tried to break the fixes | The fixes | 4, 8 and 8 |
| One who tried the later fixes | Those | 4 |

The 29 scripts of the release's worst finds all passed on the last code. About half of the later reports were faults in that day's fixes. The last tester still found some, so the search is not over.

- **Passing errors must not add up to damage.** Two failed reads of different files set all of a node's data aside (S401).
- **Three cures were undone.** An outbox for scripts' messages closed subscribers that had lost nothing (X12). Rewriting libraries' scripts ran other code than the client had sent (S403). A pause for waiting messages had no end (A401).
- **Arguments that no fix is possible often fall.** Testers broke those of K25, N200, M400, C1b and X23.
- **Each change of timing draws new failures from the sweeps.** Q306's six went, and L401, L402, K401 and S406 came. So the full run has yet to pass as a whole.

### What was not checked

- A reader compared the changed tests with the old ones. Two tests of bursts were too lax, and were tightened. They now judge several cases by a mean, so they are still not the tests that they were. N200's fix gave up timely keys for oscillators that are 2.5% out.
- The marks of K401 and of `TestGrayGraphs` 2071, the restaging of L6, L2's ceiling, which now holds a mean of ten draws, and the count in `TestSchedulesWithFollowerReads` have had no second reader. Nor have the arguments of K99, U10's first form and N223.
- No tester has tried L401, L402, the last form of A401, or M407. X16 and N218's fixes ran on real processes only in testers' soaks.
- L401 and L402 changed timing, and since then only every eleventh case of each sweep has run. The fixes of Q306 leave the leader of gray graph 2071 outside its majority in 39 of 60 draws, against 24.
- Tests on real processes were mostly repeated five or ten times. Three new tests of the gateway and the Go client, and some of membership, were never seen to fail.
- K64's fix reaches two private fields of `tls.Conn` through `unsafe`. Its gain was not measured on a real node.
- One commit, `9075907f`, was merged past failing tests, and made every node panic until `0fbbc86c`.

### The full run

Its jobs ran one by one on eight cores, each on the commit of its moment. Not all of them ran, and none ran on the last commit.

| Job | Result |
| --- | --- |
| `loads`, `race_slow_units`, half of `race_promises`, one of `simulator` | They passed, before most of the fixes. |
| `promises`, `units`, `slow_units`, `operations`, `lint` | They passed, before the last fixes. |
| The other half of `race_promises` | One schedule was `STARVED` by a stall of 1.3 s, as a process of 54 GB was ended beside it. It was not run again. |
| `race_simulator` | One test was wrong about [its own coverage](test-changes.md#follower-reads-are-counted-in-every-process). The job was not run again. |
| Five of `simulator` | Each failed. The causes were the order of `HRANDFIELD` after X49's fix, which is mended; L402, which is fixed; L6's mark; and one case each of P7, L7, K401 and S406. |
| `mutants`, `release`, `model`, `fuzz`, `race_operations`, `race_clients`, the rest of `race_promises` | They did not run to their ends. |

## The fourth search, from `c5f86dd4`

`c5f86dd4` had passed the gate, and then failed it elsewhere in one test that was wrong ([T500](bugs/T500-rebalance-is-tested-under-a-rising-load.md)). One pass says little about a test on real processes.

| Testers | On | New bugs |
| --- | --- | --- |
| The core, clients, and the operator's tools, for an hour each | `c5f86dd4` | 2, 9 and 10 |
| Three who tried to break the fixes | The fixes | 2, 6 and 8 |
| One who checked the record last | `fe4813df` | 1 |

Fifteen of the second row's sixteen were faults in that day's fixes. None of those lost a stored write. Two remain: [S504](bugs/S504-a-move-aborts-on-a-very-slow-disk.md), and a `replace` that must be run again if another voter's rebuild outlasts its patience ([M501](bugs/M501-replace-beside-a-dead-voter.md)).

- **The worst find was in the client.** It trusted every address that it had ever learnt (A520). Three earlier searches had looked for losses in the nodes.
- **A command that used to be answered at once is dangerous to delay.** To make `UNSUBSCRIBE` wait for earlier messages (A503) caused five further bugs, two of which ended socket.io's process.
- **A wait needs a test of its end.** Three new waits of the operator's commands held on for a node that answered over HTTP and was cut off from its peers.
- **Fixes silently take tests off their rules.** [Five mutants survived](test-changes.md#five-mutants-that-survived), each because its case had moved to another path.
- **A retry in a test hid a fault.** X26's five tries covered a real refusal.

### What was not checked

- No tester tried the last forms of A505, M520 and M503's healing, or the change to N223 on real processes. X26's new rule ran only in the simulator.
- The new deterministic tests mostly ran a few times. Several were never seen to fail, as their bugs' files say. No mutant was added for X12's notices, N218's corrections or S405's scouts.
- K500's fix makes a first write of 512 KiB fail on one narrow, slow line where it used to commit. X12's closes subscribers that lost nothing, when a busy writer's node is killed.
- No test notices if only the later of the two checks for a write without a time is removed. M505's rule is not in the model.
- The gate can still fail on a machine that stalls (X54): five of its schedules answer within about 120 ms of their limit.

### The full run

Its jobs ran one by one on cores of their own, each on the commit of its moment. It has still not passed as a whole on one commit.

| Job | Result |
| --- | --- |
| `operations`, `slow_units`, five of `simulator` | They passed, with all or nearly all of the fixes. |
| `release`, `model`, `fuzz`, `race_operations`, two of `race_promises` | They passed, before most of the fixes. |
| `mutants` | Both halves ran to their ends on `c5f86dd4`. Five survived, and are now caught. |
| `race_clients` | `redis-cli --pipe` got `TRYAGAIN` once, before the fixes. That is not traced ([T41](bugs/T41-two-client-tests-fail-under-the-detector.md)). |
| The others | They had no result when this was written, but for those that the gate shares. |

## What is left to try first

1. The whole full run, on one commit.
2. Losses and wrong answers with something left to try: asking nodes that share no group for the time (K25), a hypervisor's generation ID (C3), and unsubscriptions in a fault (A503).
3. S504, M500, M506, A506 and the rest of K500, which are new. S101 and X32 have patches that come close.
4. Bugs with no attempt in the last two searches: C208, C20, S9, S11, A7, N215, A266, X44, U70, X27, L1, L7, K79, K85 and P7. N222, T13, X51 and X57 have no test.
5. Leads, each seen once or only read:
   - A blocking pop may pass a refused write for its slot. A script's message that is left in doubt may land after later ones.
   - `drain` may take another command's learner. One node with 16,384 groups was not ready within a minute.
   - A restored backup closed a subscriber after 12 s. The Go client gave errors for a moment after its cluster was restored under a new ID.
   - `doubtRecord.wentBack` does not look at whether the loss was accepted, so an image taken just after a `vouch` may count as one. A census still guards that.
