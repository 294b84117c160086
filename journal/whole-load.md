# Where the whole load's time goes

2027-01-10. At 190,000 requests a second on 32 AMD EPYC cores, 0.4.0 had a median write of 20 to 40 ms where the network needs about 3, and used only 25 of the cores. On a Xeon it did far better. Nobody had traced why.

- **The median is turns.** A write waits for five or six of them in a row, and each works for 1.5 ms.
- **A turn is dear because its caches are cold.** A line that another core last wrote costs five times as much here.
- **The machine is full at 25 cores.** Some 25 threads wait in run queues while six cores stand idle.
- **Under loss, the tail was lost packets,** because busy hosts sent too few copies. That is partly mended.
- **No other design of the loop beat the present one,** and it is unchanged. The median of 8 ms is missed by half, and the mark of `full-rate-gray` is missed.

## Method

[The tracer](spikes/whole-load/tracer.patch) applies to `9e9a800d`. It records each write's stages in mapped files, and cuts the write's critical path into causes. It gives pure packages a clock, so it stays a patch.

```sh
git apply journal/spikes/whole-load/tracer.patch && go build -o bin/ ./cmd/... ./bench/tails
TRACE=1 bench/tails/run.py bin bin/holdfast full-rate
```

Each of five series had a fresh virtual machine, with data on disk. Runs took 10 to 20 s, so their first second weighs more than in the scenario. Waits are in ms. *Worst* is the write p99 of the worst group and zone, and *cost* is the nodes' processor µs a request.
*Stolen* is the cores that the host withheld. Every verdict was `ok`, and no leader changed.

**These series rank only large effects.** Most variants ran once or twice. One build's worst was 419 as its machine's first run and 66 as its last, and two stolen cores double a tail.

| 20 s, one run each | Median | p99 | Worst | Cost | Stolen |
| --- | --- | --- | --- | --- | --- |
| `full-rate`: 0.4.0, the machine's first run, with 11 requests failed | 96 | 893 | 2,125 | 98 | 1.4 |
| `548d6499`; traced | 30; 36 | 102; 290 | 169; 437 | 95 | 0.2; 0.4 |
| The same, traced, with data in memory | 26 | 71 | 117 | 93 | 0.5 |
| The same, traced, at half the rate | 15 | 29 | 64 | 169 | 0.7 |
| `full-rate-gray`: 0.4.0 | 39 | 169 | 309 | 93 | 0.3 |
| `548d6499`, traced | 50 | 244 | 410 | 95 | 0.4 |

## The floor, and each millisecond

A write crosses between zones twice, and waits for one sync of 0.6 to 0.9 ms. With six hops of 0.1 ms, **the floor is about 3.5 ms.**

The first four columns are of `548d6499`. The last two are of `9e9a800d`, which also has that day's changes to storage, the heap, the gateway and the core, in one run of 30 s. It was a poor run, with a worst of 223.

| Where the write waits | Floor | Median | Slowest 1% | Gray: median | Slowest 1% | Gray later: median | Slowest 1% |
| --- | --- | --- | --- | --- | --- | --- | --- |
| The line's own delay | 2.0 | 2.0 | 2 | 1.8 | 2 | 1.8 | 2 |
| The log | 0.9 | 2.3 | 4 | 2.7 | 3 | 1.7 | 3 |
| A turn that is working | 0.6 | 11.4 | 24 | 13.9 | 21 | 11.6 | 23 |
| The gap between turns | | 4.3 | | 4.6 | 4 | 4.4 | 5 |
| A loop that is off its core, preempted or woken late | | 7.1 | 91 | 11.4 | 44 | 4.6 | 41 |
| The gateway | | 3.6 | 10 | 4.0 | 4 | 3.1 | 6 |
| Loss, relays and the lab's proxy | | 3.0 | 14 | 9.5 | 146 | 4.8 | 77 |
| The lab's clients: late, or out of connections | | 2.0 | 191 | 2.7 | 74 | 1.3 | 11 |
| **All** | **3.5** | **35.9** | **343** | **51.5** | **308** | **34.0** | **172** |

Causes of under 1% are left out. In the healthy run, the slowest writes' nodes were flushing for 32% of the time, against 7% usually, and compacting for 13%, against 3%.
Once waits pass 100 ms the clients run out of connections, which doubles them.

**Turns.** A loop made 280 turns a second of 1.5 ms, and at half the rate 720 of 0.74 ms. So a turn costs about 550 µs, and each request 21 more. The profile is flat. Of 18 cores the loops took 7.7 and the gateways 6.0. The links with their system calls took about 1.7, and 2.1 under the gray fault.

**Caches.** [This program](spikes/whole-load/cold.c) updates 4,096 scattered lines. On one core a line took 16 ns, or 24 after a sleep. Moving to the next core each round made that 101 and 133. So 5,000 cold lines explain a turn's fixed cost.
The guest is shown one shared cache, but such an EPYC has one for each eight cores. We infer that this is how it differs from the Xeon. We had no Xeon to try, and the guest has no counters of cache misses.

**Run queues.** By `schedstat`, 19 to 30 of the nodes' threads and 8 to 10 of the lab's were waiting for a core on average, while every core was a fifth idle. As we understand Linux, it hardly looks for an idle core on a machine that full. We did not trace the scheduler.
Eight cores for the lab and 24 for the nodes gave a median of 36 and a worst of 119, against 30 and 344.

## Designs of the loop that did not win

They are switches in [one patch](spikes/whole-load/variants.patch), on top of the tracer, and [an earlier one](spikes/whole-load/first-variants.patch), on top of the tracer as of `4183748c`.
Cells give median / p99 / worst, and then cost. Each column is a series. A star marks a run with over one core stolen.

| Variant | Third series | Fourth | Fifth |
| --- | --- | --- | --- |
| None | 47/249/419, 96; 20/36/66, 89 | 26/56/76, 86\*; 20/35/47, 88; 19/33/48, 89 | 31/76/214, 77\*; 19/33/81, 84 |
| Turns about 1.2 ms apart, and no helpers for short passes | | 18/51/90, 93 | |
| Gaps twice as steep, and up to a third of the round trip | | | 21/34/43, 79 |
| Gaps of up to 16 ms | | | 17/32/40, 85 |
| No helpers for passes under 3 ms | 26/56/83, 89\* | | 22/41/56, 81\*; 19/52/81, 84 |
| And all work in place | 26/51/136, 87 | | 16/33/50, 83 |
| And one thread for the turns, one for the log | 24/64/117, 89\* | | 21/49/102, 77\*; 22/48/72, 77\* |
| And a write begins early in its turn | 23/79/161, 91 | | |
| Those two threads, short gaps, and the usual hand-overs | | 23/66/130, 88; 20/55/90, 88 | |
| Clients and all work on the loop | 24/65/86, 83 | | |
| And on one thread | 17/54/92, 82; 16/50/77, 88 | | 21/64/133, 73\*; 34/98/176, 69\* |
| The same, with helpers for any excess | | 27/92/142, 83\*; 19/139/249, 87 | |

- **Shorter gaps do not lower the median, and lengthen the tail.** What they save in gaps is spent in run queues. So the gap that follows late wake-ups stays. A loop's cost still follows its turns, and a quiet group costs what it did.
- **One thread for everything is the cheapest,** by about a tenth, and halves the run queues. But that thread then works for 81% of the time, and the busiest for 95%, so any burst is a long queue. It is the design to try again once a request costs about a third less.
- **Pinning that thread to a core** gained nothing in cost: 83 against 84, and 146 against 143 at half the rate. We had expected most of a turn's fixed cost. Other threads still use the core between turns.
- **Gaps of up to 16 ms** did not help 15 nodes on two cores either: in three pairs the cost was 327 to 356 against 328 to 366, and both failed requests once.
- **Relaying at the start of a turn** gave a gray worst of 74 and 392\*, against 124\*. It deserves a quiet series.
- **Followers that take entries in batches** were not built. A write would wait for the slower of two followers, where it now waits for the second of four, and a loop that is off its core is the main cause of the tail.

Only the timing of work in place changed. It read the node's clock, which took four system calls a piece, or 0.07 to 0.14 of a core in the profiles.

## Copies on busy hosts

A packet's copies were weighed as if it held one message. So a busy node's full packets got about three, which 30% loss defeats once in forty. A host whose timers ran late sent none: 28% of the links were in that state.

These are the worst zone's p99 in the links' own model, as means of three seeds, with packets for each write in brackets. Five nodes take 2,500 writes a second through a cut and 30% loss. Each host rests for 2.5 ms after a turn, and then waits for a core.

| Mean wait for a core | Before | Late hosts keep their copies | Copies by messages | Both | Both, and no queue cuts them |
| --- | --- | --- | --- | --- | --- |
| 0.5 ms | 38 (9.1) | 38 (9.1) | 39 (10.3) | 39 (10.3) | 31 (11.0) |
| 2 ms | 65 (8.8) | 65 (8.8) | 51 (10.1) | 51 (10.1) | 52 (10.2) |
| 5 ms | 167 (6.9) | 139 (8.2) | 144 (9.4) | 146 (9.4) | 146 (10.0) |
| 0.5 ms, and a tenth of the time in pauses | 134 (9.2) | 134 (9.2) | 107 (10.6) | 104 (10.7) | 119 (10.9) |

On 32 cores, in one run each and in this order, the gray p99 and worst were 158 and 509 before, 83 and 188 with both, 86 and 133 with no cuts at all, and 55 and 139 with copies by messages alone. The cost did not move.

**Both ship.** A packet is worth its messages, up to eight, on a path that has lost over a tenth for 60 ms and has not been full. Late timers no longer stop copies, which removes four constants. Only a wait of a heartbeat on every link does.

Each condition came from a failure. Without the first, a leader resigned on a narrow line with 1% loss (`TestOutages`, case 561), though we did not show that the copies caused that. Without the last, a narrow lossy line missed its bound.
The 60 ms leave a fault's first moments as they were. Without them, one seed of a test lost two probes in a row by chance, and missed its bound by 0.1 ms. About one seed in five has such a start, and [sending each probe twice](spikes/whole-load/double-probe.patch) did not change that.

The price is bytes. Copies rose from 70,000 to 95,000 packets a second, beside 125,000 others.

**A longer target on busy hosts: not shipped.** Half of the gray tail is still loss, and we suspect the 3% of links whose copies are cut for a queue that is really a long turn.
[This patch](spikes/whole-load/longer-target.patch) adds the hosts' delay to the queue at which copies give way. In four alternating pairs of 20 s, the worst was 477, 92, 180 and 151 at `bebc811b`, and 90, 176, 142 and 112 with it.
That is within the noise. The simulator's screen also failed two cases on full lines with it, in a run that held another change too.

## The cliff

In the model, hosts that lose a tenth of their time in pauses never have their rate cut, which a test now demands. One run of `full-rate-stutter` had a worst of 161, against a mark of 150, with no rate cut and 1% of the links' copies.

With 15 nodes and the lab on two cores of a busy machine, at 5,000 requests a second through the gray fault, 0.4.0 failed 17 and 1,028 requests, and `9e9a800d` none and 2. In three later runs that build failed none, 3,992 and none. No leader changed in any.
So [X43](bugs/X43-lossy-links-on-busy-cores.md) and [H50](bugs/H50-starved-fleet-collapses.md) stay open, and nothing new is known of X41 or H70.

## What stands in the way

A hop costs half a period and a turn, or about 3 ms. A median of 8 ms needs turns of 0.4 ms, and the cores to run them at once. The lab alone takes 7.7 cores, about half of it in TCP.

The links still time a packet by the start of the turns that send and read it, and guess how much of its delay was the hosts'. The kernel's time of arrival would take the guess away. The simulator would have to model it, and the timers of resends must go on counting the hosts.
