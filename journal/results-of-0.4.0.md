# The results of 0.4.0

2027-01-09. The runs behind [the page of results](../docs/results.md): `6a805789` against the release `3f89889` and etcd 3.7.

## Method

One fresh virtual machine with 32 cores of an AMD EPYC, for 25 minutes, or about 13 core-hours. In each of three rounds, with seeds 1 to 3, the new build ran all its loads, and then etcd and the release ran theirs.
The new lab and referee drove all. No run was repeated or dropped. While the programs were built we wrote to up to 64 GiB of memory, since [first touches](profiles.md#method) had spoilt each earlier series' first run. This time the first run was not the worst.
The host kept the cores waiting for 6, 6, 4, 8, 9 and 30 s of the six turns, which is under 0.5% of the processor time used.

```sh
go build -o bin/ ./cmd/holdfast ./cmd/holdfast-lab && go -C bench/referee build -o "$PWD/bin/" ./cmd/referee ./cmd/etcdnode
run=journal/spikes/results-of-0.4.0/run.py
LANES=4 $run SERVER SEED fault:recovery/crossing-clients fault:{collision,lossy-all,healthy,one-way,bridge,slow,kill-leader} \
    fault:hard/{machine-dies,wandering-delay,too-narrow}      # at seed 2 also lab:{bridge,kill-leader}:12+, for the chart
$run SERVER SEED peak:{mixed,writes}:1536 lab:hot-city:12 lab:hot-city:12:200000 lab:full-rate:12 lab:full-rate-gray:12+
PATIENCE=100 $run bin/holdfast 3 lab:full-layout:10
```

**The lab's loads were cut from 30 s to 12,** and `full-layout` from five minutes to 10 s. Their queues were long, so whole runs may fail more. Every run that ended had the verdict `ok`. Times are in ms, and cost is the nodes' processor µs a request.

## Faults

The page has each run's worst write p99 and failures. Its floors are reckoned, not measured: 4 ms for a round trip and a slow sync, 2 more for a relay, 18 more for the slow links, and the clients' timeout for a dead machine. These are the other figures.

| Scenario | Read p99 | Longest freeze | etcd's read p99 | etcd's freeze |
| --- | --- | --- | --- | --- |
| healthy | 7.8, 8.0, 7.6 | 7, 7, 6 | 16, 17, 16 | 12, 13, 13 |
| lossy-all | 8.8, 7.9, 7.8 | 12, 8, 10 | 4904, 2473, 1375 | 1171, 465, 611 |
| one-way | 9.1, 9.1, 8.0 | 10, 13, 14 | 513, 20, 520 | 24, 26, 21 |
| bridge | 9.7, 9.7, 9.9 | 10, 16, 13 | 522, 521, 1013 | 25, 52, 25 |
| slow | 47, 47, 47 | 23, 22, 22 | 86, 86, 86 | 27, 23, 23 |
| collision | 64, 69, 67 | 29, 37, 33 | failed | 15017, 15715, 13646 |
| kill-leader | 7.1, 7.2, 7.0 | 13, 16, 18 | 223, 170, 174 | 374, 313, 320 |
| machine-dies | 515, 513, 514 | 426, 422, 420 | 532, 527, 533 | 301, 309, 294 |
| wandering-delay | 356, 357, 355 | 90, 211, 85 | | |
| crossing-clients | 2819, 4066, 2834 | 2135, 2099, 2452 | | |
| too-narrow | 1346, failed, 4964 | 97, 124, 177 | | |

The worst write p99 of crossing-clients was 3330, failed and 3263, and that of too-narrow 4242, failed and failed.
**too-narrow missed its mark of 3% failed at seed 2, with 8.2%.** That was neither traced nor run again. The referee called itself saturated in all three of those runs, and in etcd's first two of collision.

### The same faults on the final code

`b119a3b9` took turns with the release on a quiet host, with the same command and seeds. etcd was not run again. No request failed, every verdict was `ok`, and the leader changed only in the last two scenarios, once in each run.

| Worst write p99 | `b119a3b9` | `3f89889` | `6a805789`, in the series above |
| --- | --- | --- | --- |
| healthy | 5.8, 6.7, 5.8 | 6.1, 6.7, 6.4 | 6.8, 7.5, 6.5 |
| lossy-all | 7.0, 10.9, 6.9 | 7.4, 7.7, 7.5 | 7.2, 6.9, 7.0 |
| one-way | 8.1, 7.8, 7.9 | 7.6, 8.6, 8.3 | 8.1, 8.5, 6.5 |
| bridge | 8.0, 8.7, 8.2 | 9.8, 8.7, 8.8 | 8.4, 8.5, 8.6 |
| slow | 24, 24, 24 | 24, 25, 25 | 24, 24, 24 |
| collision | 122, 62, 130 | 72, 78, 101 | 67, 88, 59 |
| kill-leader | 5.8, 6.0, 7.0 | 256, 292, 338 | 6.4, 7.0, 6.0 |
| machine-dies | 534, 529, 534 | 547, 526, 531 | 531, 527, 528 |

All meet their marks. Two runs of collision and one of lossy-all were slower than any of the release's. Three runs cannot tell that from noise, and it was not traced.

A second series then had `b119a3b9` take turns with etcd, and the page of results has that one. The host kept the cores waiting for 176, 27 and 3 s in etcd's turns, and for 19, 1 and 0 s in ours. Our first run of bridge missed its mark, with 12.2 ms.
etcd's figures beside `6a805789` had been these:

- healthy 12, 14, 12
- lossy-all 3,220, 2,341, 2,773; up to 0.7% failed
- one-way 518, 520, 1,027
- bridge 1,027, 1,028, 1,029
- slow 58, 57, 55
- collision 58%, 67% and 32% failed
- kill-leader 515, 517, 518
- hard/machine-dies 1,041, 1,023, 1,039

## Peaks

| Load | Server | A second | Cost | Worst write p99 |
| --- | --- | --- | --- | --- |
| 79% reads | New | 202242, 207604, 209809 | 58.9, 57.7, 57.9 | 20.0, 19.1, 19.1 |
| | Release | 164167, 166557, 164034 | 76.5, 75.6, 76.5 | 24.0, 21.8, 22.7 |
| | etcd | 79259, 77026, 76236 | 228, 234, 234 | 45.9, 51.0, 46.6 |
| Writes | New | 114438, 117690, 112049 | 111, 111, 112 | 31.3, 29.8, 33.0 |
| | Release | 101572, 98960, 96776 | 140, 143, 148 | 34.3, 34.0, 35.5 |
| | etcd | 37893, 38279, 37354 | 460, 451, 468 | 113, 109, 108 |

## Other requests

Up to four ran side by side, each always on the same eight cores. But for the pipelines, they had the generator in C of [the poller's series](poller.md), for 3 s after 1.5 s of warming. It counts errors and checks no value.
The only errors were 120, in the release's first `MULTI`.

| Load, and requests in flight | Thousands a second | The release's | Cost | The release's |
| --- | --- | --- | --- | --- |
| Pipelined `GET`, 1,024 | 308, 285, 304 | 342, 337, 314 | 8.8, 9.4, 8.5 | 10.6, 11.0, 11.7 |
| Pipelined `SET`, 1,024 | 64.2, 72.8, 69.9 | 66.2, 59.1, 61.8 | 71.2, 63.7, 69.1 | 94.1, 100.8, 99.2 |
| `MULTI`, 2,048 | 39.0, 40.7, 37.7 | 29.6, 30.1, 29.2 | 162, 153, 168 | 224, 220, 228 |
| TLS, 512 | 43.2, 50.5, 44.9 | 40.9, 45.7, 45.2 | 108, 96, 104 | 127, 116, 118 |
| 4 KB, 512 | 53.2, 62.3, 61.3 | 44.6, 42.4, 40.5 | 103, 92, 91 | 132, 135, 145 |
| 100 KB, 64 | 3.60, 3.91, 3.64 | 3.59, 3.37, 3.36 | 1185, 1088, 1199 | 1468, 1528, 1563 |
| Quiet | 1.6 | 1.6 | 670, 666, 612 | 1053, 1060, 1216 |

The quiet group sent 7.04, 7.01 and 6.91 packets a request, against 10.23, 10.15 and 10.08. Its write p99 was 2.1, 2.0 and 2.1, against 2.1, 2.5 and 2.6.

**Pipelined `GET` has 0.90 of the release's rate here, where [the last series](profiles.md#pipelined-reads) found 1.02.** That one warmed the nodes first. This one did not, and ballast comes only after two busy seconds of a five-second run, which may be why. [It was](less-garbage.md#the-cause).

## Large loads

| Load | Build | Write p50 | Write p99 | Failed | Cost | Generator late, p99 |
| --- | --- | --- | --- | --- | --- | --- |
| `hot-city`, 0.89 million requests | New | 8.0, 7.8, 8.1 | 18, 20, 18 | 0 | 100, 99, 101 | 1 |
| At 200,000, 1.70 million | New | 127, 76, 466 | 1062, 735, 2171 | 0, 0, 61 | 65, 67, 68 | 44, 60, 64 |
| | Release | 674, 1184, 1184 | failed | 106678, 188345, 188066 | 74, 79, 80 | 3, 4, 4 |
| `full-rate`, 2.28 million | New | 47, 60, 81 | 180, 249, 487 | 0 | 104, 104, 105 | 119, 139, 271 |
| | Release | 92, 107, 200 | 498, 520, 1603 | 0, 0, 9 | 107, 107, 107 | 344, 376, 466 |
| `full-rate-gray`, 2.28 million | New | 184, 266, 419 | 1674, 3652, 4839 | 66, 7163, 18651 | 103, 104, 103 | 249, 192, 283 |
| | Release | 205, 283, 419 | 3897, 3982, failed | 7573, 8528, 37546 | 106, 106, 106 | 200, 228, 323 |

The hot group's p99 was 18, 19 and 17 at 100,000, and the worst other group's 18, 19 and 19. At 200,000 they were 1062, 768 and 2171, and 1017, 1184 and 2125. So a hot group's neighbours wait as long as it does.
Both builds did worse in each round than in the one before, at the same cost. We do not know whether the seed or the machine did that.

`full-layout` ran once. Its last line of progress showed 111,779 failed and 3 changes of leader. It was waiting for the replicas to catch up when our limit ended it, so it has no verdict.

## Peaks and other requests again, at `b119a3b9`

The page now has these, which followed [the last changes for speed](less-garbage.md). Each series had a fresh machine, and the release and etcd ran first in each round.

The peaks had the commands above. Every verdict was `ok`, no request failed, and no leader changed. The host withheld 13, 4 and 6% of the processor time from the release and etcd, and 8, 7 and 0.5% from the new build.
All three servers are slower than in the first series, at about the same cost. **So those changes gained nothing at a peak.**

| Load | Server | A second | Cost | Worst write p99 |
| --- | --- | --- | --- | --- |
| 79% reads | New | 173197, 199717, 201732 | 58.7, 57.1, 57.3 | 22.6, 20.8, 20.8 |
| | Release | 146859, 149069, 145879 | 77.3, 79.0, 76.5 | 26.1, 25.9, 26.7 |
| | etcd | 59536, 68926, 71257 | 234, 238, 233 | 56.8, 52.8, 58.1 |
| Writes | New | 98826, 91348, 110056 | 112, 117, 114 | 36.0, 41.6, 30.9 |
| | Release | 77640, 89334, 87728 | 154, 151, 145 | 42.8, 51.8, 37.9 |
| | etcd | 35198, 37735, 36991 | 450, 446, 458 | 124, 111, 110 |

The other requests had as many in flight as before. The first series did not record its generator's other settings, so compare only within a table. Here it had two threads, or one when quiet, and 768 connections, or 3,000 for `MULTI` and 96 for 100 KB.
It chose among 20,000 skewed keys of each kind, or 1,000 for 100 KB. Small values had 64 to 1,024 bytes. The pipelines made 1.5 million reads and 300,000 writes, from cold.

**The host withheld 17 to 47% of the processor time in these five rounds.** The only errors were 1,201 to 2,337 in each of the release's last four runs of `MULTI`.

| Load | Thousands a second | The release's | Cost | The release's |
| --- | --- | --- | --- | --- |
| Pipelined `GET` | 196, 252, 173, 148, 177 | 248, 147, 144, 106, 146 | 10.1, 10.1, 13.7, 12.9, 12.1 | 13.2, 14.0, 16.1, 16.4, 14.3 |
| Pipelined `SET` | 46, 61, 43, 40, 48 | 54, 35, 36, 30, 41 | 83, 75, 102, 95, 85 | 111, 133, 148, 154, 129 |
| `MULTI` | 20, 22, 24, 24, 24 | 23, 20, 17, 14, 20 | 209, 224, 226, 208, 203 | 251, 275, 339, 335, 280 |
| TLS | 61, 60, 32, 40, 47 | 51, 46, 36, 24, 36 | 77, 81, 126, 102, 94 | 100, 104, 130, 150, 120 |
| 4 KB | 21, 25, 31, 24, 27 | 25, 20, 20, 13, 20 | 157, 175, 156, 161, 151 | 193, 215, 242, 267, 216 |
| 100 KB | 1.39, 1.42, 1.65, 1.40, 1.61 | 1.91, 1.56, 1.50, 1.06, 1.57 | 2248, 2625, 2419, 2452, 2217 | 2164, 2532, 2834, 3073, 2536 |
| Quiet | 1.6 | 1.6 | 907, 960, 1045, 1035, 993 | 1390, 1365, 1538, 1439, 1498 |

The quiet group sent 4.4 to 7.1 packets a request, against 5.1 to 8.7, with a write p99 of 13 to 38, against 13 to 42.

## Not repeated

The sweep of narrow lines, the soak, the cost of idle nodes, `full-rate-kill`, and the referee's other scenarios. [The earlier pages](results-before-0.4.0/README.md) have their last figures and charts.

## Large loads on one machine, as the manual gave them

`holdfast-lab run SCENARIO --duration 8s` runs these in [the lab](../cmd/holdfast-lab/README.md), and checks every answer. `full-rate` sends
190,000 requests a second to 120 groups on 15 nodes, and `full-rate-gray` adds 30% loss and a cut. `hot-city` sends its
load to one of eight groups on five nodes. This release took turns with `3f89889`. In these runs it
failed no request, and no leader changed.

| Load | Worst p99, ms | `3f89889` | Floor | Aim | CPU | `3f89889` | Floor | Aim |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `full-rate` | **296, 161, 124** | 2,317, 751, 1,711 | 4 | 25 | **91, 94, 93** | 96, 99, 99 | 45 | 50 |
| `full-rate-gray` | **1,134, 1,711, 1,109** | failed, failed, failed | 6 | 40 | **93, 94, 97** | 95, 99, 99 | 45 | 50 |
| `hot-city` at 200,000 | **145, 188, 228** | failed, 3,897, failed | 4 | 25 | 68, 71, 69 | 72, 74, 75 | | |
| `hot-city` at 100,000 | **35**, 24, **57** | 29, 33, 36 | 4 | 25 | 92, 98, 100 | 134, 132, 132 | | |

The nodes and the lab keep 25 of the 32 cores busy in `full-rate`, so its tail also depends on the machine's other
tenants. They took up to 3% of the time, and 8% in the first runs of `3f89889`. In runs this short, the worst waits
come as a load or a fault begins. `hot-city` at 200,000 waits longest in its first 1.5 s, while a zone's clients move from
the leader to a follower. After that, the p99 of each quarter second is 17 to 50 ms. At 100,000 the hot group's own p99 is
16 to 24 ms, against 31 to 40 for `3f89889`.
The journal has [the commands and the causes](surges.md), and
[what the floor of CPU consists of](starved-turns.md).
