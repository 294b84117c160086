# Checking the promises from outside

The lab and the simulator share the system's assumptions. `test/promises` was written from the
documents, with nothing imported. [docs/promises.md](../docs/promises.md) has its table and last result.

## Choices

- **Ledgers beside Porcupine.** Writes in doubt make a search for a linearization explode, and a
  refused write that was applied can be overwritten before anyone reads it. So most writes append a
  unique token. The final value then gives their order and shows every refused one, with no search.
  Porcupine gets the hashes, conditions and transactions, in histories with at most ten operations unsettled.
- **An open load.** Clients that wait would all be stuck at a failed node just when it most needs asking.
- **Promises 4 and 5 are derived, not declared.** The check computes from the recorded faults who was
  stranded and which majorities were connected, so every schedule is judged by both.
- **Durability by time.** Killing a process loses nothing that the kernel holds. Delaying syncs with
  `strace` shows whether the acknowledgement waited for them.

## What it found

On `1bc40e0`: 528,429 attempts in 23 schedules, and no wrong answer. The slowest reply took 2.91 s, and
the last request that a stranded node served began 466 ms after the cut. Promise 5 broke in two ways.

1. **A rise in delay is taken for deafness.** When all links into a node step from 0 to 250 ms, it hears
   nothing for three beats, and fails `ONCE` writes with `CLUSTERDOWN` or `UNKNOWN` although it never lost
   its majority. First seen as one write in a schedule about leases; `jumps` was added to aim at it,
   and gave 23 and 27 failed writes in two runs.
2. **A short pipeline outlasts its 2 s.** Writes under `ONCE` to one slot take a round each. At 250 ms
   each way, a write near the end of a pipeline of four gets `TRYAGAIN`. It hit three of the four
   `majority` schedules in one run, and two in the next.

`62d37ef` fixed the first and `e95832b` the second. The unchanged check then passed whole on `6916637`:
527,952 attempts, and the slowest write in a settled majority took 1.37 s.

## Broken builds

| The build | Caught by |
| --- | --- |
| counts the leader's copy before it is synced | `synced-first`: acknowledged in 4 ms, with syncs of 100 ms |
| reads without waiting for writes that a follower answered | `leases`: `ledger-order` 661 times |
| refuses a write that it had sent on | the sample's failures: `refused-never-applied` 17 times |
| ignores the client's request ID | the sample's failures: `at-most-once` 262 times |
| trusts any disk | `disks`: `linearizable` 12 times, `one-leader-a-term` 6 |
| has a lease that never ends | `sleepers`: `ledger-order` 226 times |

The last passed the sample. A paused leader there wakes to packets that name its successor, which is the
likely reason. `sleepers` was added, and cuts the leader off before pausing it.

## Repeated on `7672604`

The documents had come to promise more, and some new code was reached by no schedule.

| Added | A build that should fail it | Caught by |
| --- | --- | --- |
| No early expiry at all, where 1 s was allowed; reads aimed at a life's last 12 ms | begins a life at the lower bound on the time | `never-expires-early` 28 times, one of them 5 ms early |
| A lease of 400 ms while no link has been slow, where 1 s was allowed | promises support for 600 ms | `stranded-serves-nothing` 3 times |
| `busy`: repairs, and bulk loads that are shed | passes on a bulk load's refusals at once | `bulk-load-waits` 1,600 times |
| `failover`: a leader falls while promise 5 binds the rest | the system itself, as below | `majority-commits` |

The three defects were in one build. The checks of `PTTL`, of an ID's last moments and of `SCAN` after recent changes
were shown no broken build.

A fast link is coded only at rates that nodes with the race detector may not keep up with. But the threshold falls as
the round trip grows, so `busy` uses 120 ms each way, and the ordinary load. Its two runs rebuilt 13,366 and 12,810
packets and shed 187 and 167 requests.

The whole check passed at its first run: 648,432 attempts in 27 schedules, in 247 s. The slowest reply took 2.90 s,
the slowest write in a settled majority 2.55 s, and no key was seen over 117 ms late. Nine schedules, the new ones
among them, passed on nodes with the race detector too.

### A winner's own writes were a round late

In that pass `failover` took 2.55 s at 250 ms each way, and 2.74 s with the detector. The documents give 2.6 s for
290 ms, so we tried that. Both layouts broke promise 5: six writes got `UNKNOWN`, with no stall of the machine.

The election was on time. In one run the writes that the voters had sent ahead were answered two one-way delays
after it, and the winner's own after four. It sends its first append before it looks again at the requests that it
holds, so they can be left to the second. A trial build that looked first passed four runs of four, in 2.61 s at worst.
`7a9758a` made that change.

## Repeated on `7a9758a`

The check was unchanged, and each run was made once, with seed 1. Both passed.

| Run | Attempts | Slowest write in a settled majority | Slowest reply |
| --- | --- | --- | --- |
| All 27 schedules, in 255 s | 647,186 | 2.70 s | 2.90 s |
| `failover` at 290 ms, both layouts | 29,014 | 2.63 s | 2.90 s |

So the break above did not recur. Two things limit what that shows.

- **The margin is thin, and varies.** The 2.70 s was in `failover` at only 250 ms, with no stall of the machine reported.
  That is slower than either run at 290 ms, and than the 2.6 s that the documents give. We did not find out why.
- **The fix covers a small backlog.** This is from reading, and no run has shown it. An entry is proposed, and sent, as soon
  as it reaches 16 KiB, and the requests that voters sent ahead are taken before the winner's own. Beyond that size its own
  still miss the first append, which costs a round trip at a follower that takes only one.

## Four more schedules, 2027-01-04

The documents had again come to promise more. Someone who had read none of the system's code listed the new promises, and added the schedules
whose failure would cost the most: `removed`, `damage`, `keys`, and large hashes in the recorded load. The older schedules keep their load and faults.
Each node now has its own copy of the key file.

| Schedule | On `94cc91b` |
| --- | --- |
| `removed`, with one `replace` at a time, since that program refuses two | Two leaders serve at once: `no-lost-write` 1,499 times, `stranded-serves-nothing` 1,971 |
| `damage` | The damaged node drops its connections, the group has no leader, and the backup fails |

`keys` and the large hashes were shown no broken build. The model of a large hash is shown a planted history.

**Three drafts could not fail.** Two drafts of `removed` passed on `94cc91b`. The first removed only two founders, and the second four, but
its paused founder woke as a follower. The defect showed once that node had been a leader, and the others had restarted before it woke.
The first `damage` flipped bits that nothing read: so small a load reaches no table, even at a clean stop. Its check of the metric showed that.
It now stores keys that no cache holds, and has a snapshot put them in tables. The first draft of `removed` was also `STARVED` once, with the race
detector on an overloaded machine: one reply took 3.002 s.

**What the product's own schedules show.** `narrow` is strict, but promise 5 judges only writes, and its room is relative to the same build's calm
traffic. During their faults `choked` and `upgrade` have no connected majority, so they show right and timely answers, and nothing about leaders or failed requests.

## Repeated on `96bfc92` and `afb2a22`

Each seed ran all 35 schedules once, two clusters at a time on otherwise idle machines of eight cores, without the race detector.

| Commit | Seeds | Runs that passed | Attempts | Slowest write in a settled majority | Slowest reply |
| --- | --- | --- | --- | --- | --- |
| `96bfc92` | 101 to 104 | 131 of 140 | 3,396,085 | 2.73 s | 2.90 s |
| `afb2a22` | 105 and 106 | 67 of 70 | 1,632,024 | 2.31 s | 2.90 s |

No run found a wrong answer or a missed limit on time, and none was starved. `synced-first` passed with every seed. The twelve failures were of two kinds.

- **`upgrade`, in all four runs on `96bfc92`.** `finalize` raised every group, but the made-up release's new command was refused, with the error
  of `FLUSHALL`, even on a fresh cluster of one node. The runs ended there, so their ledgers were never judged. Both runs passed on `afb2a22`.
- **`busy`, in five runs of eight and then in three of four.** The leader shed nothing, and the schedule fails if it does not reach that mechanism.
  The runs that passed shed 4 to 21 requests, where `7672604` shed about 180. Every answer was right. In a trial on `afb2a22` with 30 senders of large
  writes in the place of 10, all 16 runs passed, and shed 73 to 239. That trial is no part of the figures above.

`failover` was not repeated at 290 ms.

After the last change to the code, the same check ran once more at `4d3c61a`, with the race detector in the nodes and the default seed: 36 runs of all the schedules but `upgrade`. All passed.

## 5 January 2027: repeated IDs and the archive

A model that wrote none of it checked the leader's own appends, the joining of repeated writes, the archive and the pacing of catch-up,
with the new schedules `repeats` and `absence` (promises 21 and 22) and a part of the old ones, on eight cores.

| Code | Seed | Runs | Result |
| --- | --- | --- | --- |
| Before the last fix | 1 and 2 | 10 of the new schedules, and 19 of the old | No broken promise. One run failed for a [fault of the new check](test-changes.md#one-id-with-two-commands-in-testpromises) |
| After it | 3 | 4 of the new, and 14 of the old; 395,284 attempts | All passed. The slowest write in a settled majority took 2.72 s |

- A build that joins writes by their ID alone, whatever their commands, fails `repeats`: 1,202 findings of `no-lost-write`.
- `absence-long` sent no snapshot in any run. `absence-broken` sent some in every run. In the one that was examined, at about 30 MiB/s, each crash left a gap of
  3 to 23 MiB in that node's archive, so it needed a snapshot when it led again. The [guarantees](../docs/guarantees.md#catching-up) allow that.
- Not run: `graphs`, `upgrade`, `synced-first`, `--quorum-reads` and the layouts of ten nodes. The time to catch up was not judged.

## Runs of the independent check between `f3c4fdb` and `d83d34c`

Rows are those of [the list of promises](frozen-promises.md#the-list), and that page has the first run and the latest ones.

| Program | Seed | Held | Broken | Undecided | Lost writes and wrong answers |
| --- | --- | --- | --- | --- | --- |
| The first drafts of the fixes, which end at `c24f2e9` | 9411 | 61 | 2, 10, 14, 16, 20, 29, 50, 78 | 3, 5, 9, 62 | One lost write, P1. Row 2 broke because a group waited for ever in `three-empty`, so that the final reads failed |
| A merge of `a854cbc`, `2ed7828`, `e399601`, `f2f1af2`, `9f208a7`, `6fedfac` and `393e9ca` | 30608 | 62 | 10, 14, 20, 29, 50, 52 | 1, 7, 8, 25, 36 | None |
| `7787943` | 853499145 | 61 | 10, 14, 20, 29, 50, 52 | 1, 7, 8, 9, 25, 36 | None |

The run on seed 853499145 had sixteen cores, which it shared with a simulator at idle priority, while CI ran on the machine's others. The referee reported itself saturated in all fifteen of its scenarios.
Of the 85 schedules 77 held, and none was run again. These did not hold:

| Schedule | What happened | Rows |
| --- | --- | --- |
| `power-sealed` | Three nodes wait for the other two, as on seed 30608 below. That is the price of P1's fix | 52, 50; undecided 1, 7, 8, 25, 36 |
| `absence-race` | The returning node was not level in 40 s (P7), and answers took up to 3.7 s (P8). Before it returned, the load was not stored in the two minutes allowed, and a leader handed over because its disk had stalled for 1 s, as one did at `f3c4fdb` | 14, 29, 50 |
| `absence-slow` | The node was level in 32 s, and writes failed meanwhile (P7). Answers took up to 3.4 s (P8) | 14, 29 |
| `ref-wander-100`, `ref-wander-120` | 0.006% and 1.5% of requests failed (P4) | 10 |
| `ref-crossing-clients` | 45% of requests failed, and a group froze for 33 s (P5) | 20 |
| `ref-daily-slow-lossy` | Every request during the fault failed, and the leader handed over for round trips of 600 ms, on lines set to 160 ms. The referee, which is also the network, sent its requests up to 0.6 s late, so the run decides nothing. Its answers were right | Undecided 9 |
| `failover-many-direct` | One attempt of 1,551 ended as `UNKNOWN`. The same ID, sent through another node at the same moment, had committed in 0.8 s. The leader was killed 0.75 s into the attempt, on links of 250 ms, and the failover outlasted it while nodes waited up to 98 ms for a processor. That looks like the thin margin of L7 | Undecided 7 |

The last two held on seed 30608, and `absence-slow` and `ref-crossing-clients` were milder there. No control was run to tell the machine's load from a change in the program.

The run on seed 30608 had six cores of a busy machine, and 80 of its 85 schedules held. These did not:

| Schedule | What happened | Rows |
| --- | --- | --- |
| `power-sealed` | After a power cut of all five, three nodes wait for the other two. That is the price of P1's fix: a seal on a lasting volume no longer vouches. The schedule stops there, which leaves five rows undecided | 52, 50; undecided 1, 7, 8, 25, 36 |
| `absence-race` | With the race detector, a returning node that its groups need was not level in 40 s (P7), and answers took up to 3.7 s (P8) | 14, 29, 50 |
| `absence-slow` | With a fifth of its processor time it was level in 12 s, but 34 answers took up to 3.13 s (P8) | 29 |
| `ref-wander-120` | 1.8% of the requests of clients that wait only 500 ms failed (P4) | 10 |
| `ref-crossing-clients` | 19% of requests failed, and a group froze for 11 s (P5) | 20 |
