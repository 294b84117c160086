# Profiles of the whole load, a peak and a pipeline

2027-01-08. [The last series](speed-after-the-poller.md) left three questions: why pipelined reads were slower than in `3f89889`, where `full-rate` spends its time, and what bounds one group's peak.

- **Pipelined reads are back at the release's rate,** 1.02 of it, for 0.64 of its cost.
- **`full-rate` still costs 104 µs, and misses its marks.** No one part is large. Longer gaps between turns gain 4% and a third or more of the tail, but are not shipped.
- **512 requests in flight are not the peak,** for Holdfast or for etcd. With more, both gain about as much.
- **Large values gained nothing** that can be told from noise.

## Method

Each series had a fresh virtual machine with 32 cores, and was driven by [measure.py](spikes/speed-after-rows-and-turns/measure.py). Compare only within a table. *Cost* is the nodes' processor µs a request, rates are thousands a second, and waits are ms.
`full-rate` was cut to 8 s, and the referee's loads to 4 or 5 s, except while profiled. Every verdict was `ok`. redis-benchmark checks no value, and its reads find no key. Its loads ran four side by side on 8 cores each, and the builds changed places each time.

**The first `full-rate` on a fresh machine is always among the worst,** whatever the build. Page faults took 10.6% of one, and 2.3% of the next. We suppose that the host supplies each page when it is first touched.

## Pipelined reads

The 1,024 requests in flight moved as one convoy: the gateway parsed them, the loop cleared them, the group's machine ran them, and the loop and the gateway answered. Each stage waited for the one before.
Also, a request leaves 1.4 KB of garbage, and a node with no data has a heap of a few megabytes. So collecting took a tenth of its time, and write barriers more.

| Change, by itself | Rate | Median cost |
| --- | --- | --- |
| `3f89889` | 374, 376, 356, 416 | 10.7 |
| None | 322, 303, 326, 321 | 7.8 |
| **A machine reports after each 96 reads** | 367, 343, 398, 343 | 8.0 |
| **Ballast of 16 MiB** | 340, 354, 317, 358 | 6.4 |
| **Ballast of 64 MiB** | 355, 323, 374, 356 | 5.9 |
| Both, with 64 MiB | 392, 390, 423, 388 | 6.2 |
| The loop's threads never yield after a turn | 332, 286, 301, 322 | 8.0 |
| A busy loop works in place too | 361, 336, 326, 364 | 6.7 |
| Huge pages for Go's heap | 316, 314, 321, 347 | 7.8 |

[This patch](spikes/profile-variants.patch) has the switches. In ten of this series' 48 runs the script failed to copy the program, and ran the one before it. The release's costs show that its row is its own.

**The suspect was the loop's two threads, and nothing here points to them.** We did not bisect, so the commit that lost the rate is still unknown. Working in place is left alone, since [it costs a hot group a tenth of its rate](poller.md#what-each-change-gains-by-itself).

What ships is 32 MiB, and 32 reads a step. In six runs each, the medians were 374 for the release, 321 with neither change, 380 with steps of 96 and 395 with steps of 32. The simulator sets no limit on a step, so only real nodes and a unit test run that.
A last series had the shipped code, in which ballast comes only after two busy seconds:

| Build | Rate | Cost |
| --- | --- | --- |
| `3f89889` | 323, 319, 356, 339, 407, 368 | 11.9, 12.0, 11.0, 11.4, 9.4, 10.6 |
| Now | 351, 342, 376, 355, 418, 356 | 7.4, 7.5, 6.8, 7.3, 5.9, 7.1 |

**Why ballast, and not a higher `GOGC`.** To give 4 MB of live data 32 MB of room takes 800%. A flood that then made 200 MB live would take the heap to 1.8 GB before the next check. Ballast adds a fixed amount.
A node holds it only while its live heap is small and it allocates over 64 MiB a second, so 600 idle nodes hold none. The 15 nodes of `full-rate` hold about 25 MB more each, and gain nothing.

## Where the time goes

These are percentages of the nodes' time, the kernel's included, from `perf` at 299 Hz for 4 s.

| Part | `full-rate` (104 µs) | One group, 512 in flight (74 µs) |
| --- | --- | --- |
| Clients' TCP, in the kernel | 15.4 | 18.6 |
| Gateway | 11.7 | 11.7 |
| Applying | 10.0 | 9.3 |
| Waking and scheduling | 9.2 | 14.6 |
| UDP and the link | 10.1 | 11.1 |
| Allocation, collection and page faults | 12.4 | 7.7 |
| Pebble and storage | 10.2 | 11.0 |
| The log, in the kernel | 3.5 | 6.5 |
| Core, node, guard, replica and Raft | 16.2 | 8.4 |

No function of Holdfast's takes over 1.6% by itself, and the dearest, such as the search of the rows' index, look like misses of the processor's cache. Raft's messages are about half of the allocations with 40 groups.
**So no local change will halve the cost.** With 120 groups an entry holds a write or two, and each pays for a whole round of Raft on five replicas.

| Change to `full-rate`, by itself | Cost | Write p99 |
| --- | --- | --- |
| None | 104.5, 103.9, 103.8, 100.7 | 543, 352, 260, 567 |
| Huge pages for Go's heap | 102.5, 100.6 | 290, 323 |
| A build guided by profiles | 102.8, 101.9 | 244, 228 |
| All gaps between turns twice as long | 101.3, 98.1 | 142, 214 |
| Up to three times as long | 97.9, 97.5 | 180, 109 |

Huge pages and guided builds gain 1 to 2%. That does not pay for stalls while the kernel compacts memory, or for a profile that must be kept fresh. `GOGC=400` cut collecting from 3.3 to 1.2%, took 2.7 GB more, and left the cost at 104.

## Longer gaps on starved processors: not shipped

In `full-rate` a loop works for 60% of its time and wakes about 170 µs late, and queues make the round trip 10 to 26 ms. Yet the gap stays under 1 ms. One run with gaps of about 6.5 ms cost 90 µs, and its generator ran only 26 ms late.
[This patch](spikes/starved-gaps.patch) allows four times the gap, within a quarter of the round trip, but only to a loop that is busy and wakes at least 100 µs late. A peak's round trip is mostly under 4 ms, so it should not be touched.

| Load | Figure | Without | With |
| --- | --- | --- | --- |
| `full-rate` | Cost | 103.6, 104.1, 104.1 | 97.7, 99.2, 99.6 |
| | Write p50 | 244, 48, 52 | 209, 35, 25 |
| | Worst write p99 | 2317, 296, 271 | 751, 192, 165 |
| `hot-city`, 6 s | Cost | 101, 101 | 99, 96 |
| | Worst write p99 | 25, 25 | 34, 19 |

[A later rule](starved-turns.md) has replaced it. At the time we wrote: **It is a gain, and is left out only because it is untested where it matters most.** It acts just when a node is overloaded, and a turn takes only so many calls, bytes and packets.
Run `overload`, `full-rate-gray` and large values over slow links with it, add a case to the test of the pace, and then ship it.

## What bounds a peak

| In flight | Holdfast, 79% reads: rate; cost | etcd | Holdfast, only writes | etcd |
| --- | --- | --- | --- | --- |
| 512, from [the last series](speed-after-the-poller.md#one-groups-peak) | 131; 71 | 56; 257 | 84; 119 | 33; 456 |
| 2,048, one run | 181; 55 | 78; 219 | 114; 97 | 40; 423 |

At 2,048 the referee sometimes runs out of connections to one node, so `bench/against-etcd.sh` now runs 512 and 1,536, the same for both systems.
The referee also read the slot map only once, and so never saw a hot group's. A third of its clients stayed at the leader, while etcd's used all five nodes. Under `--closed` it now reads the map each second, which is more often than stock clients do.
At 1,536 that gave 178, 194 and 208 against 165, 190 and 196, at the same cost.

**Five times etcd's rate is beyond this referee:** [it made 232 to 320](../bench/referee/BASELINE.md) against servers that do nothing. But before it followed the map, the busiest loop worked for 90% of its time, so Holdfast is near its own limit too.

## Values of 100 KB

A write allocates about twenty times its size over five nodes. Seven of those copies are on its way from the client's socket to the leader's link. In a local profile, system calls took 33%, copying 18% and the link's cipher 13%.
The largest source of garbage, 18%, is each replica's draft of the value. Using that buffer again gained nothing, and was shipped only [later](less-garbage.md#values-of-100-kb).
`SET` on 16 connections cost 12.3, 7.4 and 7.1 ms with it, 12.4, 7.2 and 6.9 without, and 13.9, 8.4 and 8.4 in the release.

## `MULTI`, TLS and values of 4 KB

**All three miss the aim of 0.6 of the release's cost,** and nothing was changed for them alone. These are alternating runs of 2.5 s on two cores of a crowded machine, with 256 in flight. Their generator saw no error, but checks no value.

| Load | Cost: `3f89889` | Now | Ratio of medians |
| --- | --- | --- | --- |
| `MULTI` | 111, 102, 118 | 80, 93, 103 | 0.84 |
| TLS | 95, 128, 135 | 53, 94, 108 | 0.74 |
| 4 KB values | 166, 189, 180 | 100, 145, 140 | 0.78 |

The four series on 32 cores took about 12 core-hours.
