# Turns on starved processors

2027-01-09. `full-rate` cost 104 µs a request and had a worst write p99 of 250 to 2,000 ms, against aims of 50 and 25. [The profile was flat](profiles.md), and we had put the tail down to a full machine.

- **The worst p99 is now 102 to 133 ms, at 93 µs.** The old build had 337 to 1,826 ms in the old lab, and 249 to 1,086 in the mended one. **Both aims are still missed.**
- **Longer gaps while threads queue for processors** are the product's one clear gain: 7% of the cost, and a quarter to a half of the tail.
- **`full-rate-gray` no longer fails requests, with either build.** We put the failures down to the lab's saturation.
- **No excess in the protocol is large,** so its messages are unchanged.

## Method

Each series had a fresh virtual machine with 32 AMD EPYC cores. Compare only within a table. *Cost* is the nodes' processor µs a request, *worst* is the write p99 of the worst group and zone, and *late* is the p99 of how late the generator began a request.
Waits are in ms. Runs took 8 s, or 10 for the gray ones of the first three series, so the first second weighs nearly four times as much as in a whole scenario. Every verdict was `ok`, and no leader changed.

The first three series explored, with **one run of each variant**, from [these switches and counters](spikes/starved-turns/first-variants.patch) and [this script](spikes/starved-turns/variants.py). One build's worst varied by a factor of two there, so they rank only large effects.
The last series alternated three times, by [series.py](spikes/starved-turns/series.py).

## The tail was mostly the generator's

**Our wrong guess was that the machine was full.** Nearly six of its cores were idle. The write p99 was 419 ms, and the generator began requests 344 ms late, although each of its nine threads needs only half a core.

| Change to the lab, by itself | Cost | Write p50 | Worst | Late |
| --- | --- | --- | --- | --- |
| None (two runs) | 103, 103 | 83, 94 | 456, 837 | 323, 392 |
| Twice as many threads in the generator | 100 | 77 | 466 | 188 |
| The nodes at `nice` 10 | 100 | 41 | 323 | 49 |
| Seven cores for the lab, and 25 for the nodes | 100 | 77 | 352 | 83 |
| **The nodes under `SCHED_BATCH`** | 103 | 22 | 94 | 30 |

All of these have the new proxy. The last policy changes no weight. It only stops a thread that is woken from displacing the one that runs. So we infer that each write of the generator woke a node's thread on the generator's own core, and lost that core to it, while others stood idle.
We did not trace the scheduler, and this kernel may pack threads more tightly than others do. A node on its own machine cannot displace a client, so `full-rate` and `hot-city` now set `yielding`. The first also has 15 threads in the generator, not nine. The requests, their times and the links are unchanged.
It is not the product's default, since a node would then wait behind any other busy program. Nor is it the lab's, whose tests share their machine with such programs.

The proxy also took every packet singly, so a sender's kernel had to cut up its runs of packets, and the receiver's could not join them. It now carries a run as one, and still gives each packet its own fate. In one pair of runs the packets that it sent over 1 ms late fell from 32 to 14%.

## What a request costs, and the floor

These are counts for the mean node in one second of `full-rate`, with the new proxy and before the product's changes. It took 12,700 requests, of which 2,700 were writes.

| Event | A second | For each request or entry |
| --- | --- | --- |
| Turns; syncs of the log | 1,010; 420 | 12 requests a turn |
| Context switches | 6,100 | 0.5 a request |
| Packets received | 9,900 | 0.8 a request |
| Requests forwarded, and as many replies | 6,700 | 0.5 a request |
| Entries logged | 6,100 | 2.2 writes an entry |
| Appends; acknowledgements and empty appends; durable acks | 4,900; 4,300; 4,000 | 4, 3.5 and 3.2 for each entry of a group |
| Heartbeats and polls | 2,100 | 0.17 a request |
| Pieces of work handed to a machine's goroutine | 3,500 | 6.6 reads and applied writes a piece |
| Allocations | 459,000, of 93 MB | 36 a request, of 7.3 KB |

By the code, an entry takes two of Raft's Ready cycles at the leader and one or two at each follower. A client's request takes two system calls, and a turn and its sync about ten.

**The suspects in the protocol are small.** Raft, `replica` and `guard` together take 9% of the time, and the link and its system calls 10%. A follower that nobody waits for already applies eight entries at a time. A commit index travels alone only at a tick. At 40,000 requests a second such appends and their answers were about 1,100 of a node's 14,000 messages a second, and we left them.
With gaps of 4 ms there were still 4,900 entries a second, since most groups get a write only every few milliseconds.

| Part that no batching shrinks | µs a request |
| --- | --- |
| A read and a write on one of 20,000 TCP connections, in the kernel | 17 |
| The gateway | 9 to 12 |
| Applying on five replicas, with storage and Pebble | 18 |

**So the floor of this design on this machine is about 45 µs, before any message or wake-up,** and the aim of 50 is out of its reach. The cheapest variant put the clients and all work on the loop with gaps of 4 ms, and cost 82.

## What was tried in the product

| Variant, in the lab of the time | Cost | Write p50 | Worst | Outcome |
| --- | --- | --- | --- | --- |
| *First series:* none | 103, 104 | 105, 94 | 520, 419 | |
| Gaps of 2 ms; of 4 ms | 100; 92 | 44; 42 | 316; 283 | |
| 2 ms, and all work in place | 96 | 61 | 323 | |
| The same, and the clients never leave the loop | 87 | 43 | 360 | The busiest loop is full. |
| The same at 4 ms | 82 | 71 | 1,748 | Not shipped. |
| *Second series, with 18 threads in the generator:* none | 100 | 77 | 466 | |
| [The earlier patch](spikes/starved-gaps.patch) | 97 | 33 | 330 | |
| Gaps by starvation | 98 | 31 | 233 | Shipped, twice as steep. |
| The poller pauses 1 ms | 99 | 27 | 266 | Shipped, as two thirds of the gap. |
| Small work stays on a busy loop | 99 | 33 | 228 | Shipped. |
| The last two, and gaps of 2 ms | 94 | 22 | 124 | |
| *Third series, with `yielding`:* those three | 98 | 25 | 122 | |
| And batches at random moments | 96, 96 | 19, 19 | 112, 84 | Later taken out. The rows below have it. |
| Three times as much work in place | 95 | 19 | 58 | Within the noise. |
| Longer passes of the poller | 95 | 17 | 84 | Likewise. |
| Fixed gaps of 3 ms | 88 | 22 | 76 | Cheaper, but over a quarter of the round trip. |
| `GOMAXPROCS=2`; `GOGC=300` | 95; 97 | 18; 19 | 79; 302 | No gain. |

**Gaps by starvation.** A loop measures how late its timer wakes it. That was 76 to 103 µs with a third or more of the cores idle, and 180 to 250 in `full-rate`. Beyond 100 µs the gap is 32 times the excess, within 4 ms, a quarter of the round trip, and 8 ms times the share of its time that the loop works.
Unlike the earlier patch it has no step, and it also reaches a node that has little to do on a crowded host. A machine whose timers are always late gets the gaps too, but only in proportion to its load.
A turn sends a peer at most 128 packets, so after one that has more to send the gap stays within 1 ms.

**The poller gathers.** Off the loop it was woken by each client's write and each result. While the loop leaves such gaps, it now pauses after a pass that has served everyone. With `time.Sleep` that gained nothing in one run, so it keeps its processor if it has one.

**Small work stays.** A busy loop handed over all work, on the guess that it then comes in large pieces. With 40 groups a node it does not, and the handing over kept the loop busy: at 40,000 requests a second, 85% of the pieces were handed over.

**Spreading the batches: shipped, and taken out again.** Every replica writes its rows to Pebble 2 s after the load begins, and so all 600 do it together. [A random phase for each](spikes/starved-turns/spread-batches.patch) seemed to help in single runs.
In the alternating series it doubled the worst p99, whose worst moments were then in the first half second. We suppose that early batches come just when the nodes are coldest. A longer run might favour it, and none was made.

**Raft is told less.** An acknowledgement of a committed index cannot move the commit index, under any membership, and only made Raft build appends that were dropped. A leader also makes an append once for all its followers.
Allocations fell from 459,000 to 425,000 a second, at 6,100 and 6,200 entries. We did not time that alone.

**Polls that share a packet with messages: not shipped.** [This patch](spikes/starved-turns/polls-ride-with-messages.patch) saved one group 2% of its packets at 600 requests a second, and 14 to 21% at 2,500 and 4,000, on two crowded cores. Time and tails did not clearly move.
It may pay where packets are dear, but it changes the link's timing and has not been through the simulator.

## Each change by itself

`5f29af8a` with [switches](spikes/starved-turns/switches.patch), against `7f1ec8e1`, at seeds 1, 2 and 3. The new build also has that day's changes to storage. No request failed in any run.

| `full-rate` | Cost | Write p50 | Write p99 | Worst | Late |
| --- | --- | --- | --- | --- | --- |
| The old build in the old lab | 102, 105, 105 | 277, 119, 48 | 1134, 632, 209 | 1826, 751, 337 | 953, 555, 105 |
| The old build in the new lab | 94, 101, 101 | 133, 37, 30 | 646, 176, 161 | 1086, 249, 316 | 330, 100, 44 |
| All four changes | 92, 94, 93 | 29, 25, 21 | 158, 107, 90 | 249, 196, 176 | 43, 15, 6 |
| Without the gaps, and so without gathering | 99, 100, 100 | 35, 32, 27 | 223, 223, 139 | 419, 392, 228 | 98, 86, 40 |
| Without gathering | 94, 96, 96 | 27, 26, 25 | 122, 117, 145 | 196, 180, 302 | 30, 25, 15 |
| Without small work in place | 93, 94, 94 | 24, 23, 22 | 119, 114, 105 | 277, 223, 228 | 12, 9, 8 |
| **Without spreading, which is what ships** | 93, 94, 93 | 25, 25, 22 | 77, 86, 66 | 112, 133, 102 | 8, 8, 6 |

Gathering gains 2% of the cost, and small work 1%. Neither clearly moves the tail. Every build did better in later rounds, as the machine warmed, and the last row always ran last.
The lab's changes were timed only together. They add about 0.6 of a core to the lab.

These runs still had the spreading, and were not repeated without it.

| Load | Build | Cost | Write p50 | Worst |
| --- | --- | --- | --- | --- |
| `full-rate-gray` | Old | 99, 101, 101 | 62, 76, 49 | 996, 953, 837 |
| | New | 95, 95, 94 | 40, 33, 29 | 419, 410, 498 |
| `hot-city` at 200,000 | Old | 68, 68, 68 | 11, 13, 12 | 238, 296, 283 |
| | New | 67, 66, 65 | 15, 11, 13 | 249, 136, 244 |

The referee's peaks did not move, in one run each with 1,536 in flight: 217,000 a second before and 209,000 after at 79% reads, and 117,000 and 121,000 with only writes. Pipelines, `full-layout` and `3f89889` were not run.

## Why `full-rate-gray` failed

In the first series it failed 1,856 requests. Its attempts met *no free connection* 626,000 times, and a timeout 867 times. A thread of the generator had 2,200 connections for 21,000 requests a second, so it ran out once waits passed about 100 ms.
The generator was up to a second late by itself, and loss and relays added more packets. Requests then queued in the client until their 5 s were over. With the lab mended, the same program failed none in three runs.
In two runs of the new build we sampled the links four times a second: none cut its rate, none was strained, and no request stood at a gate.

**We found no regression in the product.** [One series](speed-after-rows-and-turns.md) had ranked an earlier build behind `3f89889`, but both later ones ranked the release behind. All three were of a saturated lab. We did not run that earlier build again.
What is left is the fault's first half second, in which the p99 of all requests reaches 330 to 420 ms. That is not traced.

## `hot-city` at 200,000

The group carries that rate with a p99 of 15 to 41 ms in each quarter second, once its clients have spread. Until they next fetch the slot map, a third of them are at the leader, and that sets the run's p99. The gaps hardly act here, since 13 cores are idle.
[A later trace](surges.md) showed that the larger cause was the reads that its followers gave back.

## On two crowded cores

One group and the lab shared two cores of a machine that had much else to do, so the gaps were in force. These are `7f1ec8e1` and the new build, alternately, in the new lab.

| Load | Figure | Before | Now |
| --- | --- | --- | --- |
| 1,500 a second | Cost; write p50; p99 | 796, 742; 9.7, 8.3; 31, 893 | 713, 682; 11.0, 8.3; 33, 105 |
| 3,000 a second, one run | The same | 397; 6.8; 20 | 386; **10.5; 26** |
| 4,000 a second | The same | 326, 345; 16, 17; 72, 55 | 318, 322; 16, 15; 46, 40 |
| 50 in flight, one run | Requests a second; write p99 | 4,759; 23 | 5,453; 16 |
| 100 KB values, 10 ms between zones, 32 in flight, one run | The same | 727; 105 | 732; 94 |
| `saturated`, 12 s | Requests answered a second | 3,157; 2,334 | 3,503; 4,840 |
| `overload`, 16 s | The same, in the surge | 8,278; 7,138 | **4,690**; 13,296 |

So a node that is starved but keeps up can have a longer median than before. Both builds miss the mark of `overload` on two cores, and those runs are too noisy to rank them.
