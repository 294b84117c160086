# Speed after the poller

2027-01-08. `3f89889` is the release. `dae28b2` has [the poller](poller.md), [reads at followers](follower-reads.md) and the rest of level 4. [The last such series](speed-after-rows-and-turns.md) gives the aims.

- **One group's peak is 1.08 to 1.10 times the release's, at 0.71 to 0.75 of its cost.** That is 2.4 to 2.5 times etcd's. The aims were 2 and 1.6 times the release's, and are missed.
- **The whole load costs the same,** and misses its mark by far. Through loss and a cut fewer requests fail, but the runs vary too much to call that a gain.
- A hot city at 100,000 a second is within 25 ms in two runs of three. At 200,000 it is not served in time.
- Crossing clients meet their mark, which the release misses. `grow` meets its marks.
- **Pipelined reads at the only group's leader are slower,** at 0.86 of the release's rate.
- **`full-layout` still fails.**

## Method

Each series had a fresh virtual machine with 32 cores of an AMD EPYC, shared by the nodes and the load. The builds took turns three times, with default settings, fresh data and no warm-up. The newer lab and referee drove both.
Cells list every run in order, and ratios are of medians. Compare only within a series. *Cost* is the nodes' processor µs a request. *Worst* is the write p99 of the worst group and zone. Waits are in ms.
Every verdict of the lab and the referee was `ok`. redis-benchmark checks no value, and its reads find no key.

| Series | Seconds for which the host kept its cores waiting: the release's turns | The new build's |
| --- | --- | --- |
| 1: peaks and the whole load | 12, 0.4, 0.4 | 4, 2, 2 |
| 2: the hot city, pipelines, crossing clients, moves and `grow` | **137,** 23, 11 | **89,** 24, 1 |
| 3: `full-layout` | | **227,** 8, 2 |

**So distrust the first runs of series 2 and 3,** where that is 7 to 13% of the processor time used. Elsewhere it is under 3%.

```sh
go build -o bin/ ./cmd/holdfast ./cmd/holdfast-lab && go -C bench/referee build -o "$PWD/bin/" ./cmd/referee
RUNS=1 BASELINE=RELEASE bench/against-etcd.sh
SEED=N journal/spikes/speed-after-rows-and-turns/measure.py BINARY full-rate:8 full-rate-gray:8 \
    hot-city:8 hot-city:8:200000 pipelined:get:1:0 pipelined:get:3:0 full-layout:10
REFEREE=bin/referee bench/referee/scripts/marks.sh BINARY '^recovery/crossing-clients$' --seed N
bin/holdfast-lab run grow --seed N
journal/spikes/moving-slots/measure.py bin/holdfast-lab 250 1000 5000 64 0
```

The seeds were 1, 2 and 3, but always 1 for the peaks. **`full-rate`, `full-rate-gray` and `hot-city` were cut to 8 s, and `full-layout` to 10 s.** So opening connections weighs more than in a whole scenario, and compactions less.
The others ran whole. The two pipelined loads ran side by side on 16 cores each. So did crossing clients, beside the moves in the release's turn and beside `grow` in the new build's.

## One group's peak

Five nodes have 512 requests in flight for 10 s. etcd 3.7 is spared request IDs.

| Load | Figure | etcd | `3f89889` | `dae28b2` | To the release | To etcd |
| --- | --- | --- | --- | --- | --- | --- |
| 79% reads | Thousands a second | 54.0, 55.6, 56.0 | 115.7, 122.0, 120.9 | 123.7, 132.7, 130.9 | 1.08 | 2.36 |
| | Cost | 262, 257, 254 | 98, 94, 95 | 72, 69, 71 | 0.75 | 0.28 |
| | Write p99 | 15.8, 16.1, 15.4 | 11.0, 10.5, 10.3 | 10.0, 9.0, 9.1 | 0.87 | 0.58 |
| Only writes | Thousands a second | 33.0, 33.2, 34.9 | 74.0, 76.5, 77.7 | 81.7, 84.0, 85.0 | 1.10 | 2.53 |
| | Cost | 459, 456, 436 | 174, 168, 164 | 123, 119, 119 | 0.71 | 0.26 |
| | Write p99 | 38.2, 39.1, 34.0 | 17.7, 16.7, 15.8 | 12.9, 13.0, 12.3 | 0.77 | 0.34 |

No request failed, and no leader changed.

## The whole load, and a hot city

| Load | Figure | `3f89889` | `dae28b2` | Aim |
| --- | --- | --- | --- | --- |
| `full-rate` | Worst | 4158, 555, 302 | 277, 223, 219 | 25 |
| | Write p50 | 392, 64, 49 | 48, 37, 39 | |
| | Failed, of 1.52 million | 9, 0, 0 | 0, 0, 0 | 0 |
| | Cost | 105, 105, 106 | 104, 104, 104 | 50 |
| `full-rate-gray` | Worst | failed, 1674, failed | 2267, 3573, 4069 | 40 |
| | Write p99 | 3652, 660, 4945 | 893, 1569, 2079 | |
| | Failed, of 1.52 million | 3189, 0, 14050 | 0, 2, 83 | 0 |
| | Longest freeze | 445, 342, 425 | 267, 410, **809** | |
| | Cost | 102, 104, 106 | 103, 103, 103 | 50 |
| `hot-city`, at 100,000 | The hot group's p99 | 74, 37, 49 | 29, 17, 21 | |
| | Failed | 0, 0, 0 | 0, 0, 0 | |
| | Cost | 135, 131, 131 | 103, 98, 101 | |
| `hot-city`, at 200,000 | The hot group's p99 | failed in all three | 2079, 2219, 456 | 25 |
| | Write p50 | 674, 704, 660 | 330, 136, 61 | |
| | Failed, of 1.13 million | 22821, 22915, 14791 | 0, 0, 0 | 0 |
| | Cost | 70, 66, 67 | 69, 64, 69 | |

No leader changed. Both `full-rate` loads saturate this machine: the generator ran 92 to 466 ms late at p99, and the waits include that. The release's gray runs failed 0 to 618 requests in the last series and up to 14,050 in this one,
so three runs cannot rank the builds there. The surge to 200,000 lasts only 5.3 s, and its queue was long. A longer one may well fail requests.

## Pipelined reads

redis-benchmark has 64 connections to one of five nodes, with 16 commands in each pipeline.

| The node leads | Figure | `3f89889` | `dae28b2` | Ratio |
| --- | --- | --- | --- | --- |
| The only group | Thousands a second | 274, 364, 377 | 239, 312, 336 | **0.86** |
| | Cost | 13.0, 10.8, 10.8 | 10.8, 8.1, 7.4 | 0.75 |
| One of three groups | Thousands a second | 217, 278, 308 | 231, 318, 315 | 1.13 |
| | Cost | 18.4, 15.8, 14.4 | 12.9, 9.7, 9.7 | 0.61 |

**We blamed the poller, wrongly: the loss is older.** This series had a quiet machine of its own, and ran each build on both halves of it at once, with one group.

| Build | Thousands a second | Ratio | Median cost |
| --- | --- | --- | --- |
| `3f89889` | 372, 369, 365, 370, 337, 346 | | 11.0 |
| `60a7f46`, before the poller | 318, 321, 317, 326, 334, 315 | 0.87 | 13.2 |
| `774df94`, with it | 340, 341, 359, 346, 304, 326 | 0.93 | 7.0 |
| That, and [results that do not take the poller's lock](spikes/results-without-the-lock.patch) | 324, 330, 316, 332, 282, 307 | 0.87 | 7.8 |

Four series have put the ratio at 0.76, 0.84, 0.93 and 0.86. [Earlier helpers, and keeping clients off the loop,](poller.md) gain nothing either. **The cause is not found.** On two cores the loop's profile is much the same in both builds.
Next, bisect between `3f89889` and `60a7f46`, beginning with [the loop's two threads](turns.md).

## Crossing clients

This is the referee's scenario at full size. Its mark is 1% failed and a freeze of 6 s. No leader changed.

| Figure | `3f89889` | `dae28b2` |
| --- | --- | --- |
| Failed, % | 21.1, 19.7, 18.3 | 0.00, 0.01, 0.03 |
| Longest freeze, s | 11.8, 10.1, 11.3 | 3.2, 1.7, 2.2 |
| Write p99, s | failed | 2.8, 3.0, 3.3 |

## Growing, and moving slots

These are of `dae28b2` alone. In `grow` no request failed, and no leader changed. In the moves no probe failed or got a wrong answer.

| `grow` | Runs |
| --- | --- |
| Seconds from 12 groups to 24 | 8.2, 7.6, 6.9 |
| The p99 of the worst moment in those | 36.2, 15.2, 14.6 |
| Worst, over the whole minute | 24.0, 9.9, 9.1 |
| Longest freeze | 41, 15, 18 |

Each move is of 4,096 slots with 260 MB of 1,000-byte values, under 5,000 requests a second. Waits are those of the worst of three probes.

| Move | MB/s | p99 | Longest request |
| --- | --- | --- | --- |
| None | | 16.1, 3.8, 3.4 | 24, 6, 5 |
| At the default limit of 64 MB/s | 22, 47, 46 | 41.1, 20.2, 17.9 | 114, 28, 26 |
| With no limit | 35, 41, 47 | 24.3, 18.3, 17.1 | 41, 28, 28 |

**The aims of 50 MB/s, and of a p99 within twice the usual, are both missed.** On a quiet host the p99 is five times the usual.

## `full-layout`

There was time only for `dae28b2`. In [the last series](speed-after-rows-and-turns.md#600-processes) the release formed in 51 to 69 s, failed 94 to 95% of requests, and changed 3 to 129 leaders.

**In the first run, on a disturbed host, the cluster did not form:** a group still waited for a majority that may vote. The others formed in 18 s, **failed 92 and 89% of requests,** and changed 12 and 19 leaders.
The nodes took 25 cores and the lab 4 to 5, and the generator ran 5 s late. So this load does not fit one such machine.

## `overload` on two cores

This was one run of each build, on a crowded machine and before `dae28b2`. The generator ran 20 s late, so it shows only how a starved cluster answers. A probe sent `SET` to every node, on old connections and on new ones, and waited for each reply.

| Build | Probes answered after over 3 s | Longest, s | Leader changes | Goodput in the surge, of capacity |
| --- | --- | --- | --- | --- |
| `3f89889` | 58 of 871 | 6.69 | 0 | 2,753 of 16,053 |
| `302f2ff` | 0 of 881 | 2.89 | **3** | 1,817 of 26,408 |
| That, with the fix of [A35](bugs/A35-unread-requests-answered-late.md) | 0 of 875 | 2.93 | **3** | 1,580 of 23,358 |

Each run saw over 20,000 `TRYAGAIN`, so the earlier run with none did not recur. A35 showed only on the fake clock. Two old connections closed unanswered in each run, we suppose as the lab ended its nodes.
The changes of leader were not traced, and the scenario was not run on 32 cores after A35.
