# What the core costs for each request

## The problem

On five nodes with 40 groups, `core`, `replica`, `guard`, Raft and `apply` took over a quarter of the processor time and over half of the garbage, and nearly all of it on the loop.
The profile is flat: no function has 1%. A group there gets about one write for each entry and a few requests for each turn, so what counts is the cost of an entry and of touching a group at all.

**A wrong guess:** that taking requests off the heap would be most of it. That removed a fifth of the garbage and a twentieth of our time. The time is in cache misses, and a reused object is as cold as a new one.

## Each change by itself

Five nodes and the load shared three cores of a busy machine: 40 groups, 12,000 requests a second, 79% reads. The builds took turns three times, and each row adds to the one above.
A loop with spare time makes more turns, so every build used the same 2.5 cores. The figure is therefore the time in these packages, by `perf`, as a share of all the rest.

| Build | Share | Allocations a request, whole node | Bytes |
| --- | --- | --- | --- |
| Before | 0.46, 0.38, 0.43 | 73, 83, 77 | 8,700, 9,300, 8,700 |
| Requests, results and the log's lists are reused. Groups are in a table, pending writes go by a hash, and the log's terms lie beside its sizes | 0.42, 0.36, 0.43 | 68, 77, 68 | 7,100, 7,600, 7,000 |
| Raft's messages are reused, and it is asked for work only after an input | 0.39, 0.38, 0.35 | 64, 65, 66 | 6,800, 6,600, 6,800 |
| *Not kept:* the guard's state once a tick | 0.38, 0.34, 0.39 | 62, 65, 61 | 6,500, 7,000, 6,500 |
| *Not kept:* our own Raft | 0.28, 0.26, 0.26 | 25, 27, 24 | 5,100, 5,300, 5,500 |

The two that were kept left the run hashes as they were, in 400 and 392 runs.

This is `full-rate` for 20 s on 32 cores, in turn, from `406be544`. The second and third builds also had the guard's change, and two others that were not kept and that this load hardly uses.

| Build | Write p99, ms | Worst p99 | µs a request | Cores stolen by the host |
| --- | --- | --- | --- | --- |
| Before | 323, 47, 46 | 477, 64, 68 | 94, 88, 88 | 1.6, 0.5, 0.7 |
| The changes above | 52, 47, 34 | 72, 66, 46 | 85, 87, 87 | 1.7, 0.7, 0.1 |
| With our own Raft | 60, 40, 31 | 76, 61, 52 | 82, 85, 85 | 3.2, 1.1, 0.3 |

The tail follows the stolen time more than the build, so these runs show no gain in it. They show 1 to 2% of processor time, and 2 to 3% more for our own Raft.

## The floor

These packages took 42 of 155 µs in the first profile. A write passes five replicas, each about three times, and a read two. At 30 cold lines for each pass and 80 ns for a line, that is 11 µs for the mix.
Those counts are estimates. The kept changes go a sixth of the way there, and our own Raft would go half. The rest needs fewer passes: fewer groups on a node, or longer turns.

## A forwarded read in four packets (built, and not taken)

A follower that forwards a read leaves the leader to ask a majority: six packets and two round trips. With [the patch](spikes/cost-of-the-core/four-packet-read.patch) it polls the nearest voter itself while the read travels, by the rule that [slow links](follower-reads.md#why-polled-reads-stay) already use.

- If that voter is later than a round trip and a quarter and 1 ms, the follower asks them all. A silent voter so costs about what the leader's way did, and no state is needed to rest from it.
- A link that loses over 0.2% is not used, and the leader then confirms the read as before.
- A node with several groups does not do it, since a leader's heartbeats confirm the reads of all its groups at once.

One group at 1,600 requests a second over loopback, with both builds side by side:

| | µs a request | At the leader | Packets a request | Median read, ms |
| --- | --- | --- | --- | --- |
| The leader asks | 664, 684, 677 | 229, 230, 233 | 6.1, 6.1, 6.2 | 1.46, 1.72, 1.37 |
| The follower polls | 629, 651, 641 | 195, 198, 199 | 5.5, 5.3, 5.5 | 1.16, 1.32, 1.05 |

**Why it is not in the product.** It changes the timing of nearly every simulated run, and no screen with it passed. These failures may be its own:

| Failure | What is known |
| --- | --- |
| The ceiling of L1, with 247 refusals against 116 | Over 32 cases the bug showed in 12 with the patch and 17 without. The worst had 147 and 112. |
| The ceiling of L46, which is 0.3 for case 0 | Six cases gave 0.22 to 0.35 with the patch, and 0.20 to 0.36 without. |
| Case 11 of `TestLinesTooNarrowForTheLoad`: one request failed with something other than `TRYAGAIN` | It was not traced. A change in the links was in the same screen. |

All three proved to be [faults of the screen or of other code](luck.md). The patch still stays out: it does nothing for a node with more than one group, which is every node under the loads that we aim at, and it adds about 70 lines.

The first two look like marks that rest on luck. Give them ranges of cases, trace the third, and the patch should be taken: it is the only change here that a fleet of 600 would notice.

## What was not kept

| Option | Result |
| --- | --- |
| The guard works out its state only at a tick, while it has a leader ([patch](spikes/cost-of-the-core/state-once-a-tick.patch)) | A profile promised 1% of all time, which the runs could not show. It changed what happens on gray links: P610 showed in none of 24 timings against 7, and a case of `TestOutages` failed. Neither was traced. |
| The leader sends no reply to a member's write, as the study of speed proposed | A member whose state machine stalls has only that reply. Not built. |
| That reply waits for the next append or heartbeat, on calm links ([patch](spikes/cost-of-the-core/replies-ride-along.patch)) | A quiet group cost 662, 614 and 628 µs against 648, 616 and 635, with as many packets. Loopback may hide a gain, since replies there often share a packet already. |
| The leader makes its checks once for each entry, and lists no first attempt as pending | With only writes to one group, the checks are about 0.3 µs and the list 0.7, of 85 in all. With 40 groups an entry has about one write. That does not buy out the defence against retries. |
| Prefetching a group's objects at its first input of a turn | Shares of 0.33, 0.34 and 0.33, against 0.31, 0.33 and 0.37. |
| Profiling in the simulator, where every run does the same work | Its own costs hid the core's. |

### Our own Raft

etcd's Raft is never ticked here, and its appends are dropped. For each entry it still builds, on each replica, messages to a storage thread and an apply thread and their answers, with every field allocated apart.
That is 60% of a node's allocations. What we use of it is 330 lines: terms, votes, matching logs and counting. [The patch](spikes/cost-of-the-core/own-raft.patch) applies to `b13bef62`.

- All 438 simulated runs that were compared had the same hashes as with the library.
- Its test steps both side by side through 6 million random inputs, with conflicts, snapshots, restarts and changes of members. They never differed.
- That test caught 18 of 20 mutants. Two were not caught in the time given: a learner's vote that counts, and an acknowledgement from an earlier term.

It was not taken. A few percent of processor time does not pay for giving up a consensus library with years in the field. It is the largest single saving that is left in these packages.
