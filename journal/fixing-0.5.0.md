# Fixing 0.5.0: losses, wrong answers and leaks

2027-01-10. Testers had found 73 bugs in `b000eee8`, and [their table](finds-of-0.5.0.md) gives each one's file. This page says how the worst were taken, what further testers found, what it cost, and what is left. Every fixer, tester and reader was a model.

## The order of work

Level 7 was opened first, with the fix of [A919](bugs/A919-a-made-up-command-gets-anothers-reply.md), and 0.5.0 became the release that the tests roll from. A review of the design had traced most finds to six flaws.

| Flaw | What we did | Where |
| --- | --- | --- |
| A request's slots and keys were worked out in several ways | One function derives them from the body. One watched form is refused. | [one-home](one-home.md) |
| Steps were admitted one by one, and a deal never | Only half: no limit stops a step that ends a loan. A deal is still not admitted as a whole. | [loans](loans.md), [H1405](bugs/H1405-commands-across-slots-collapse.md) |
| Nobody owned a lent key's time | The loan stores its slot's reading, which serves only for TTLs that the client gave. We rejected the review's conversion by the home, which changes three formats. | [H1105](bugs/H1105-a-lent-keys-ttl-stands-still.md) |
| Undo copied a struct that shared memory | One savepoint, and assertions in every test build | [self-checks](self-checks.md) |
| The gateway refused before it knew the command | It prepares first, and one rule refuses a pipeline's followers. | [A1006](bugs/A1006-a-rate-refuses-before-it-knows-the-command.md), [A1008](bugs/A1008-writes-pass-refusals.md) |
| The tools took what they did not know for fine | A rewind checks its own cut. We rejected restarting the follower after a minute, which would kill long first copies. | [history](history.md), [uploads](uploads.md), [a-follower-that-recovers](a-follower-that-recovers.md) |

[One workload in variants](variants.md) now looks for the whole kind. It finds three of the worst bugs in 0.5.0, and found none in the fixed code.

## What new testers found

| Tester | Build | Finds | The worst |
| --- | --- | --- | --- |
| The core, with a recorded load | 0.5.0 | 7 | A field's TTL across slots deleted its hash ([H1102](bugs/H1102-a-fields-ttl-deletes-a-lent-hash.md)) |
| Clients and libraries | 0.5.0 | 11 | Subscribers that went deaf, or lost a message with no fault |
| The operator's tools | 0.5.0 | 6 | `restore-groups` lost writes that its backup held ([H1252](bugs/H1252-restore-groups-voids-saved-commands.md)) |
| The fixes of the gateway | fixed | 4 | One refusal failed a stream of `MSET`s for 14 s |
| The fixes of the state machine and of loans | fixed | 3 | A lease that a script moved across slots ended early |
| The fixes of the tools | fixed | 4 | A rewind preferred the wrong clocks, and said "done" |
| The mends of those | fixed | 2 | [H1263](bugs/H1263-gt-misjudges-a-lent-keys-deadline.md), which 0.5.0 has too, and a like case that a mend had missed. No tester has tried the fix of that. |

**Ten of the eleven finds of the first three testers of fixes were made by that day's fixes.** The two worst both concern clocks. Each mend is in the file of the fix that it mends.

The first tester recorded 10.1 million requests under kills, pauses, cuts, wrong clocks, TLS and cold data, and its checker found no loss. All seven of its finds came from reading the code. It judged neither overload nor most promises of availability.
On the fixed code, 385,000 attempts under faults passed the same checker, over half of them through an upgrade and `finalize`. A cluster with a follower rolled on, back and on again, and was finalized, with its history unbroken.

## What it cost

These are three runs of `bench/interfaces -warm 3s -time 3s` for each of `b000eee8` and `4ab0981f`, in turn, on 32 EPYC cores with nothing beside them. Each cell is the median and the range of the processor time for an operation, in µs.

| Load | 0.5.0 | Fixed |
| --- | --- | --- |
| `plain` | 64 (62-71) | 64 (64-64) |
| `pipelines` | 33 (30-37) | 35 (31-35) |
| `100KB` | 1,629 (1,559-1,892) | 1,689 (1,453-1,734) |
| `ttls` | 91 (83-92) | 90 (86-91) |
| `claims` | 598 (595-627) | 580 (568-583) |
| `multi` | 154 (147-155) | 142 (138-156) |
| `messages` | 168 (158-172) | 152 (136-162) |

No load costs more than 0.5.0's range. The host withheld 16, 7 and 3 core-seconds in 0.5.0's runs, and 7, 5 and 2 in the others, and the figures fall with that, so we claim no gain either. The p99 of `plain` was 9.5 to 14.5 ms, and then 9.2 to 10.5.
This does not time a command across slots or a large value under `ONCE`, which [loans](loans.md) and A919 do.

The product grew by about 2,900 lines, or 2.3%. **It has twelve more named constants, where the aim was none;** `test/layout/testdata/sizes.txt` gives the reasons.

## The jobs of the full run

They ran on `b000eee8`, on four cores, beside other work.

| Job | Result |
| --- | --- |
| `slow_units`, `race_slow_units` | Both passed. |
| `race_operations` | It met its limit of 30 minutes after about 120 of 178 tests. One failed, with [a data race](bugs/K1261-a-race-beside-a-followers-read.md) that we could not repeat. |
| `race_simulator`, `race_promises`, `promises` in every layout, `loads` | They have still not run. |

## What is left

- A deal must be admitted as a whole, or overload across slots sustains itself (H1405, H1406, H1401).
- A lent key's time still has two origins for scripts and conditions (H1105, H1263). A rewind can still lack writes after clock jumps or a loss that its follower missed (H1151, H1154). One form of that is new since 0.5.0.
- Nothing over 2 GB has been rewound.
- The mutants have not been run as a whole since these fixes. Several new ones were only applied by hand.
- One test became laxer: [L8 is now marked](test-changes.md#the-overloaded-line-that-loses-30-is-marked-as-l8) where it fails as often as in 0.5.0.
- Three excuses of the workload in variants are [too wide](test-changes.md#the-second-readings-of-the-fixes-of-050).
- Beside 0.4.0, which can still share a cluster with this build, the promise check no longer runs.
- [The known issues](../docs/known-issues.md) have every other find that is still open, most of them with a marked test.

Leads that nobody followed: the first `FLUSHALL` on full disks sometimes got `UNKNOWN`; a simulated group whose learner had the longest log did not recover from an accepted loss in 10 s; a restarted follower once missed a hole's warning, and once gave a false one;
`salvage` does not name the keys that depended on a loan which it skipped; and `restore-tags` takes any cluster's backup.
