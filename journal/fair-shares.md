# Fair shares among users

2027-01-10. A location service that replayed a backlog raised the median of a dispatcher in the same city from 1.2 ms to 386. Ranks ([floods](floods.md)) act only while the store is overloaded, and a leader sheds only at 250 ms.
The aim was a median under 20 ms and a p99 under 50 for a light user, beside any flood.

## Where to hold a flood back

| Option | Outcome |
| --- | --- |
| A fair queue at the leader | Not built. It needs the user on the wire, and so a level. It sees neither the links, nor the reads that followers serve, nor the origin's own state machine, which early commit waits for. |
| A rate for each user | Built, as a cap. Nobody knows the right rate beforehand, so it cannot be the default. |
| A gate for each user at the origin, whose limit follows the delay | This ships. Nothing changes on the wire, and with one user no simulated run changes. |

The rule is FAST TCP's: move halfway to the limit that would make an answer just prompt, and add a constant. The constant makes the limits equal.

## Wrong guesses

All the difficulty is in knowing what an answer takes with no queue.

| Guess | What happened |
| --- | --- |
| The quickest answer of each half second, with a pause of 24 ms to drain the queue | The pause was shorter than the queue, so the flood's own delay became the measure: 42, 63, 77, 174 ms. The light median was 97 ms. |
| A probe needs one answer | One stall of 25 ms opened the gate wide, and the median was 59 ms. A probe now takes up to four rounds, and a request's own work is taken off. |
| Heartbeats' round trips are a safe floor | On busy processors the flood raised them from 2 ms to 19. Only what exceeds 10 ms counts. |
| Each gate may have its own target, of twice its quickest answer and 8 ms | Targets that differed by luck gave shares of 8,101 and 19,674 writes. On fast links all got 10 ms, and [later](#the-tail) 6. |
| Probes are enough when disks slow down | With syncs of 100 ms, 1,204 of 14,000 writes of an innocent user were refused. A gate now gives up when a third of the limit has not halved the delay. None is refused. |

## First figures

`bench/shares`, with three nodes and both clients on three cores of a busy machine. Each range is of three runs of 5 s, which alternated with those of the
release before. The light user sends about 300 requests a second. Times are in milliseconds.

| Flood, connections × depth | Light median, before | now | Light p99, before | now | Light failures, before | now | Flood's commands a second, before | now |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `places`, 16 × 500 | 89 to 188 | 15 to 17 | 192 to 351 | 48 to 75 | 0 | 0 | 34,136 to 48,153 | 35,265 to 46,005 |
| `places`, 200 × 16 | 81 to 106 | 16 to 17 | 472 to 928 | 44 to 51 | 0 to 4 | 0 | 34,038 to 39,566 | 33,247 to 39,906 |
| `values`, 48 × 500 | 350 to 463 | 15 to 29 | 802 to 864 | 53 to 182 | 0 | 0 | 43,814 to 48,252 | 37,631 to 58,365 |
| `large`, 24 × 4 | 91 to 118 | 15 to 24 | 255 to 319 | 59 to 94 | 0 | 0 | 645 to 875 | 543 to 794 |
| `scripts`, 200 × 1 | 74 to 97 | 13 to 27 | 140 to 820 | 29 to 59 | 0 | 0 | 2,209 to 2,789 | 2,058 to 2,452 |
| `searches`, 200 × 8 | 3 to 4 | 3 | 22 to 133 | 17 to 32 | 0 | 0 | 2,127 to 2,976 | 2,524 to 2,835 |
| `scattered`, 100 × 500 | 194 to 380 | 69 to 128 | 1,415 to 1,754 | 449 to 1,257 | 130 to 139 | 28 to 37 | 64,197 to 84,382 | 55,541 to 74,020 |
| `places`, 3000 × 1 | 102 to 146 | 21 to 38 | 305 to 447 | 48 to 216 | 131 to 179 | 0 to 9 | 15,858 to 19,852 | 15,239 to 22,128 |

**The aim was met only in part.** The p99 was over 50 ms in at least one run of every flood but `searches`. Pipelines that are scattered over all slots, and thousands of connections,
still make some of the light user's requests fail. Both cost the nodes much before any gate is reached; that was our guess at the cause, and it was mostly wrong.

## The tail

With both clients on a core of their own, `scattered` still failed 14 of 1,488 light writes, so the fault was the product's. A throwaway build logged each light write's time in the gateway, at the gate and
beyond it, and each gate's limit in each round. The gateway took a median of 2 ms of 28. So we left the order of connections in the poller alone.

These figures are single runs of 4 s, with three nodes on two cores of a busy machine, their data in memory and their priority raised. The changes are cumulative, and noise was often a factor of two.

| Cause | Change | Light median and p99 before, ms | After |
| --- | --- | --- | --- |
| A shed write was judged by all users' writes ([S955](bugs/S955-a-light-user-is-refused-for-a-flood.md)) | Each user's are counted apart. | It was what failed. | None failed in any later run. |
| The flood lengthened the round trips that set its own target ([S957](bugs/S957-one-slow-peer-opens-every-gate.md)) | Only long, usual ones count. | `scattered`: 88, 248 | 20, 54, with gates that also began at 128 |
| A follower's gate never saw the leader's queue ([S956](bugs/S956-a-flood-at-a-follower-sees-no-queue.md)) | A write keeps its place until the leader's reply. | `places`, 200 × 16: 19, 137. `scripts`: 49, 477 | 13, 34. 12, 36 |
| Each connection had 256 calls at the node, and 8,000 waited at a gate | It has as many as its share, and at least 32. | `scattered`: 32, 163 and 19, 79 | 13, 41 and 15, 49 |
| Every connection was offered the whole limit for one batch | Batches under way divide it. | `values`: 22, 161 and 21, 155 | 14, 50 and 16, 50 |
| The target of 10 ms is for a round's first answer, and the p99 is three or four times that | 6 ms | `places`, 16 × 500: 16, 48 and 13, 28 | 11, 31 and 10, 29 |

| Rejected | Why |
| --- | --- |
| Timing a write by the leader's reply alone | That has further to go than a reply at the leader. A follower's gate stood at 35 while the leader's had 1,300. Half of the target is now allowed for the way. |
| Gates that begin at 128 or 256 | No clear gain, and a user whose links slowed waited 1.6 s. [S959](bugs/S959-a-sudden-flood-delays-others.md) stays open. |
| Slow growth for half a second after any late answer | No clear gain. On links that slowed, the median became 1.9 s. |
| Believing only the lower of two probes, or only a probe of a gate that is nearly shut | No clear gain, and a user was refused when disks or links slowed. |

`taskset -c 0-23 bench/shares.sh -duration 4s -flood-cores 24-29 -light-cores 30-31` then ran on 32 quiet EPYC cores, with the data on ext4. **Each user had a process and cores of its own,** unlike in the first figures.
The builds took turns, three times. Under 0.2 s was stolen in any run.

| Flood, connections × depth | Light median, before | now | Light p99, before | now | Light failures, before | now | Flood's thousands a second, before | now |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `places`, 16 × 500 | 11 to 16 | 7.6 | 25 to 78 | 14 to 17 | 0 | 0 | 52 to 67 | 56 to 66 |
| `places`, 200 × 16 | 12 to 105 | 7.0 to 7.2 | 88 to 397 | 17 to 22 | 0 to 16 | 0 | 60 to 62 | 60 to 65 |
| `values`, 48 × 500 | 12 | 7.5 to 7.7 | 22 to 47 | 14 to 17 | 0 | 0 | 118 to 128 | 124 to 137 |
| `large`, 24 × 4 | 12 | 7.4 to 7.5 | 21 to 22 | 14 to 16 | 0 | 0 | 1.4 to 1.6 | 1.5 to 1.6 |
| `scripts`, 200 × 1 | 11 to 24 | 6.7 | 39 to 117 | 15 to 17 | 0 | 0 | 3.5 to 3.7 | 3.3 to 3.6 |
| `searches`, 200 × 8 | 2.2 | 2.0 to 2.3 | 16 to 36 | 15 to 27 | 0 | 0 | 3.4 to 3.6 | 3.3 to 3.9 |
| `scattered`, 100 × 500 | 13 | 7.0 to 7.2 | 24 to 26 | 13 to 18 | 0 | 0 | 179 to 194 | **137 to 149** |
| `places`, 3000 × 1 | 12 to 13 | 8.0 to 8.4 | 32 to 69 | 18 to 26 | 0 | 0 | 47 to 51 | **44 to 45** |

There the aim is met in every run. It costs the scattered flood a quarter of its rate, and the crowd a tenth. All of this is one group.

With three nodes and both clients on three busy cores, as in the first figures, two runs of each build gave these p99s: `scattered` 145 and 77 before, and 19 and 26 now; `places`, 16 × 500, 51 and 49, and 27 and 22.
**`places`, 3000 × 1, still misses there:** 279 and 191 before, and 587 and 188 now. With the clients on a core of their own, builds on the way gave 33 to 49, so we take most of that for the clients' own wait.

## A flood over many groups

With `-groups 30` on two cores, `scattered` gave medians of 74 to 390 ms, no better than before. Each gate let 32 through even in a probe, which made a queue of thousands.
Gates also gave up after lowering a limit that nothing had reached. In [a spike](spikes/shares-across-groups.patch), a user's gates that hold it back divide their floor, and a gate gives up only once less is really under way.

| | Light median, ms | p99 |
| --- | --- | --- |
| As shipped, five runs | 74 to 390 | 238 to 1,674 |
| With the floor divided | 27, 37, 35 | 197, 269, 234 |
| With both | **250,** 21, 15 | **1,013,** 180, 244 |
| The simulator, 16 groups, after the first second: as shipped, and with both | 41, 12 | 68, 17 |

**The aim is not met here, and the spike was not kept.** With it, cases 80 and 116 of the 120 of `TestUsersShareAClusterThroughFaults` refused a write that promise 5 covers.
Every gate still begins at 1,024 ([S959](bugs/S959-a-sudden-flood-delays-others.md)). The worst run was not traced: a gate that has given up is never late, and so never probes.
The second change costs an innocent user once, when syncs go to 100 ms: its p99 is 712 ms, and was 528. Many groups were not measured on quiet cores.

## When a rate refuses

The rate first paused the session before a command was run, and refused it there ([A1006](bugs/A1006-a-rate-refuses-before-it-knows-the-command.md)). These options were compared by reading.

| Option | Outcome |
| --- | --- |
| Keep the pause, and give the refusal its slot and marks | The pause hides a close, and input that is still unread passes the refusal. |
| Each request takes its turn as it is read | One pipeline takes the user's whole second, ahead of its other connections. A later command may get a turn just after an earlier one was refused. |
| Stop reading, and start each command's clock when it is read | A lone connection is never refused. But 300 commands at a rate of 20 take 15 s, and a closed client's backlog runs for as long. |
| The oldest waiting request takes the turn, and a refusal takes the whole queue along | Built first. It needed a rule of its own for unread input, which [A1008](bugs/A1008-writes-pass-refusals.md) then gave to every refusal. |
| The same, with the usual rule for a refusal's followers | This ships. |

Other refusals took along every waiting request of their slot. Here that would include earlier ones, which have had their turns. A refused slot now has the number of its first refused request.

## A resignation that the test met

With the commands of `Clients.Combines` drawn as well, case 19 of the 120 of `TestUsersShareAClusterThroughFaults` broke promise 5. The majority's links swung between 0.5 ms and 290 ms about every
0.7 s, with no loss and with a burst of 45 KB on its way, and the leader resigned for `poor-paths`. No answer was wrong. Those commands have a test of their own.

It was [L802](bugs/L802-a-jump-in-delay-passes-for-an-outage.md). On `cc71122b` with those commands drawn, the case fails at 130.2 s. Either part of that bug's fix, applied alone, makes it pass.
The run is then not drawn anew: its trace is the same up to 126.4 s with one part, and 126.9 s with the other.


At `8228e848`, case 118 of that test left a group of two voters waiting for `holdfast vouch`. Its leader had been frozen for twenty minutes and then lost power, and could not compare its last entries.
That wait is in `guard/freeze.go`, and resembles [C710](bugs/C710-a-freeze-during-a-promotion.md), but it was not traced. All 120 cases pass at `79fd0fda`, where other changes have altered their timing.
