# Work in the gap, and other ways to cheapen the whole load

2027-01-10. In `full-rate` the machine is full, and a request cost the nodes 0.91 of what it did in 0.4.0, against a mark of 0.6. **The mark is still missed.** The two changes that were kept take about 1% off. Three others would take more, and lengthen the tail.

## The profile, and the floor

This is `f3960ea8` on 32 quiet EPYC cores, by `perf`. The floors are estimates, from [earlier](short-path.md) [studies](cost-of-the-core.md#the-floor).

| Part | µs a request | Floor |
| --- | --- | --- |
| The clients' TCP, of which 6 is the client's half on loopback | 17 | 14 |
| The gateway and its sessions | 8 | 2 |
| Core, replica, guard and Raft | 21 | 11 |
| Applying on five replicas, and reads | 13 | 5 |
| Links, with their cipher and UDP | 10 | 5 |
| The log | 5 | 3 |
| Pebble | 6 | 3 |
| Go's scheduler and collector | 6 | 1 |
| **All** | **86** | **44** |

No function of ours has 2.5%, and no instruction 1%. **So no one change can gain a tenth,** and the mark of 57 µs needs most parts near their floors.

**A saving does not show as fewer µs.** The loop's gap follows how late it wakes, so the nodes spend what they save on more turns, and the waits fall instead. A host that withheld six cores made a request *cheaper*, at 77 µs, and tripled the waits.
The rate of packets stands for that of turns below. A thousand more a second cost about 0.3 µs a request.

## What was tried

Runs took 14 s, with the variants in turn, three times. A cell is the cost in µs, and in brackets thousands of packets a second. The first variants of two rounds had two to seven cores withheld, so **only the third round compares them all.** Each row adds to the one above.
[The patch](spikes/work-in-the-gap/variants.patch) has the switches, and applies to `f3960ea8`.

| Variant | First | Second | Third | Write p50 / p99 / worst, third | Threads that wait for a core, third | Kept |
| --- | --- | --- | --- | --- | --- | --- |
| Before | 80 (24) | 77 (28) | 87 (50) | 18.9 / 33 / 62 | 13.2 | |
| Prefetches | 76 (26) | 81 (40) | 86 (48) | 19.7 / 34 / 41 | 13.8 | yes |
| Profile-guided compiling | 80 (46) | 81 (43) | 85 (48) | 19.7 / 36 / 51 | 13.5 | no |
| Work in the gap | 82 (50) | 81 (46) | 84 (53) | 18.5 / 35 / 58 | 11.7 | no |
| No helper for what has gathered | 82 (68) | 82 (61) | 84 (57) | 17.0 / 30 / 41 | 10.8 | yes |
| One thread for the turns, one for the log | 79 (57) | 79 (58) | 81 (52) | 18.1 / 37 / 54 | 10.7 | no |

- **Work in the gap.** A busy loop handed work to the groups' goroutines, which on a full machine only queue for a core. While its gaps are over 1 ms, [this patch](spikes/work-in-the-gap/postponed-work.patch) has it keep that work, and do after the turn what nobody waits for.
  The work is put in the group's queue without a wake-up, so any later job keeps its place behind it. What the gap has no room for is handed over as before.
- **No helper for what has gathered.** The gateway lets requests gather for two thirds of a gap, which is more than one pass can serve. So nearly every pass started a helper. It now works alone for up to a gap.
- **Prefetches** of a step's entries, a turn's calls, the origin's queue and the body of a row are within the noise by themselves. They cost few lines.
- **One thread for the turns** saves 3.5% in every run, but the log's thread must then be woken. Its p99 was 38, 30 and 37 against 30, 33 and 30, and in an earlier series 31 and 31 against 29 and 34. The tail is what matters, so it stays a patch.
- **One thread for everything** again cost 77 to 81 against 82 to 86, with a median of 13 to 15 against 17, and a worst of 72 to 86 against 35 to 43.
- **Prefetching all the core's objects** at the start of each turn, some 6,000 lines found [by reflection](spikes/work-in-the-gap/warm.patch), cost 85 and 85 against 84 and 84. We suppose that it costs what it saves.
- **Huge pages for the program's text** worked on one kernel, by `MADV_COLLAPSE`. On the benchmark's we saw none mapped, so it is untimed.

### Why work in the gap was taken out again

It was merged on the figures above. We then timed that commit against its parent, in turn, on a quiet host. These are six runs each, in two series, of 14 and 12 s. The first runs of each series were the worst.

| Build | Nodes' cores, median | Median write, ms | Worst write p99, ms |
| --- | --- | --- | --- |
| Before | 16.4 | 17.6 | 57, 40, 39, 39, 48, 40 |
| All three changes | 16.2 | 16.2 | 84, 44, 54, 42, 47, 43 |
| Also clients on the loop up to a load of 0.85, in four runs | 16.0 | 15.4 | 47, 46, 44, 52 |
| Before, in the second series | 16.2 | 17.0 | 130, 40, 37, 40, 35, 42 |
| Work in the gap only at a load under a half | 16.1 | 16.4 | 57, 39, 39, 43, 46, 35 |
| **No work in the gap, as shipped** | 16.1 | 16.8 | 52, 40, 40, 45, 34, 71 |

The worst p99 rose in five pairs of six. We suppose that the busiest loops need their hand-overs, and those are the only loops on which it saves anything.
What ships is cheaper in all six pairs, by 0.1 to 1.6%. Its tail is no better, and these runs cannot rule out that it is a little worse.

### Profile-guided compiling

[This script](spikes/work-in-the-gap/pgo.sh) sums the profiles of fifteen loads. It gained about 1% in `full-rate`. With the prefetches, it changed the eight loads below by +6% to -7%, and by -4% at the median.
A build with it compiles every package again, for 250 s of processor, and once more for the race detector. It also inlines across packages, and on arm64 could so fuse a product with a sum where `TestNoCommandFusesAProductWithASum` does not look. Replicas on two kinds of processor would then differ.
That is too much for so little, so the server has no `default.pgo`. We did not try a release with it.

## The other interfaces

`bench/interfaces` ran each load on eight cores, beside three others, three times, for 3 s after 6 s of warming. Cells are the median µs and the range. The host withheld two cores during the first four.

| Load | 0.4.0 | `f3960ea8` | Share | Mark |
| --- | --- | --- | --- | --- |
| Plain, 79% reads | 66 (57-67) | 59 (57-60) | 0.89 | 0.6 |
| Writes | 103 (99-105) | 88 (76-91) | 0.86 | 0.6 |
| Pipelines of 16 | 45 (32-46) | 37 (37-37) | 0.83 | |
| `MULTI` | 171 (125-171) | 160 (148-166) | 0.94 | |
| 100 KB values | 1,743 (1,517-1,785) | 1,471 (1,429-1,522) | 0.84 | |
| `SET` with `PX` | 109 (107-110) | 82 (81-83) | 0.75 | 0.65 |
| `HSET` | 84 (81-86) | 74 (72-76) | 0.89 | 0.65 |
| A claim in Lua | 837 (819-861) | 606 (563-636) | 0.72 | 0.4 |

**Pipelines, `MULTI` and large values are no slower than in 0.4.0,** by their medians. The low ends of 0.4.0's first four rows seem to be one spell in which the host was quiet. Every mark is missed.

The load of claims got `TRYAGAIN` in some runs on three crowded cores, and so needs more.
Fresh profiles of pipelines, streams and claims were flat too, and nothing was changed for them. A stream's cost is that of rewriting, checking and hashing its last page on five replicas.

## A quiet group

With 1,600 requests a second, a turn serves one or two packets. The log's write and sync take 17% of the time, sending packets 11%, and the clients' sockets 7%. The node's clock takes 3%, in eight system calls a turn.
[Timing the turn by Go's clock](spikes/work-in-the-gap/fewer-clocks.patch) halves those. Side by side on three busy cores, at 1,200 requests a second, that cost 682, 697 and 697 µs against 664, 688 and 697. So it was not kept.
Against 0.4.0 it cost 1.00, 1.00 and 0.97, **where the mark is 0.65.** Only fewer packets and syncs for each request would get there, as with [a read in four packets](cost-of-the-core.md#a-forwarded-read-in-four-packets-built-and-not-taken).

## Wrong guesses

- That a turn's fixed cost was visits to all groups, or empty system calls. Ticks are 1%, and the loop's own waits and clocks under 1%. What looks fixed is the cost of an entry, and of a packet to each of 14 peers, whose numbers follow the turns.
- That the mark of 50 ms was missed on a quiet host. The unchanged build's worst was 35, 41, 42, 43 and 62 there, in these short runs. It is mostly missed once the host withholds two cores.
