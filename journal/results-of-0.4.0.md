# The results of 0.4.0

2027-01-09. The runs behind [the former page of results](#the-page-of-results-before-050): `6a805789` against the release `3f89889` and etcd 3.7.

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

## The page of results before 0.5.0

[The manual](../docs/results.md) has the current figures.

These figures are of version 0.4.0 (`b119a3b9`) with default settings, unless a section names a later build. Those marked **†** come from earlier
builds and were not repeated. Syncs and encryption were always on. No checked run gave a wrong answer.
The older build beside which it ran, `3f89889`, is two releases before it.

- Through packet loss and cuts, a quiet group's writes take 1 to 5 ms longer, and no leader changes without need.
- One group serves 2.7 to 2.9 times etcd's rate, for a quarter of its processor time.
- **Every aim for peak rate and processor time is missed.** So is the latency aim at 190,000 requests a second: on
  [one machine](#large-loads-on-one-machine), and on [600 nodes](#six-hundred-nodes).

### Method

One virtual machine with 32 AMD EPYC cores ran the nodes, the load and the emulated network. The servers took turns,
with fresh data and seeds 1, 2 and 3. A cell lists all three runs, or gives the median and the range. **Bold** marks a miss.

- *Worst p99* is the p99 of writes for the worst pair of group and client zone, counted from when each request was due.
  It reads *failed* if over 1% of those writes did not succeed within 5 s.
- *CPU* is the processor time of all nodes for each request, in µs.
- A *floor* is an estimate of what the hardware allows, from the round trips and from the costs of packets, syncs and
  table writes on a similar machine.

[The journal](results-of-0.4.0.md) has every run and the exact commands.

### Faults, beside etcd

The [referee](../bench/referee/README.md) sends 1,600 requests a second, 79% of them reads, to five nodes in three zones
1 ms apart, and checks every answer. Each cluster has eight cores, and each fault lasts 15 s.
etcd 3.7 has a heartbeat of 30 ms and an election timeout of 300 ms.

```sh
go build -o bin/ ./cmd/holdfast && go -C bench/referee build -o bin/ ./cmd/...
sudo bench/referee/scripts/marks.sh bin/holdfast
sudo bench/referee/bin/referee --system etcd bench/referee/scenarios/bridge.json
```

| Fault (scenario) | Worst p99, ms | Floor | Aim | etcd |
| --- | --- | --- | --- | --- |
| None (`healthy`) | 7.7, 6.2, 6.2 | 4 | 10 | 32, 17, 12 |
| 30% loss out of the leader's zone (`lossy-all`) | 8.1, 7.0, 6.9 | 4 | 12 | 1,563, 3,911, 3,187 |
| One direction cut (`one-way`) | 9.9, 8.4, 8.4 | 4 | 12 | 1,030, 1,030, 1,025 |
| Two zones cut apart (`bridge`) | **12.2**, 8.6, 8.3 | 6 | 12 | 1,021, 1,021, 1,025 |
| Ten times the delay (`slow`) | 26, 25, 25 | 22 | 30 | 69, 61, 56 |
| Round trips that jitter up to 250 ms (`collision`) | 73, 74, 101 | | 250 | 71%, 54% and 43% failed |
| The leader's process is killed (`kill-leader`) | 8.2, 6.4, 6.0 | 4 | 25 | 521, 519, 519 |
| The leader's machine dies (`hard/machine-dies`) | 539, 538, 539 | 500 | 600 | 1,051, 1,038, 1,040 |

No request to Holdfast failed. Each system changed its leader once in each of the last two rows, and etcd also in one run with loss.
The host withheld 9% of the processor time in etcd's first runs, and 1% in Holdfast's. In another series, Holdfast's worst runs took 10.9 ms with loss and 130 ms with jitter.
Figures near 500 and 1,000 are one or two of the clients' 500 ms timeouts as the fault begins. etcd
[does much better](../bench/referee/BASELINE.md) once its clients have found a working node. After a machine dies, etcd's
writes also resume sooner: in about 340 ms, against 430.

![The p99 of all requests in each quarter second, through a cut and a killed leader](../docs/results/one-group.svg)

### Slow and narrow lines

These use the same referee, with eight cores for each run. No leader changed.

| Scenario | Figure | Runs | Floor | Aim |
| --- | --- | --- | --- | --- |
| `hard/wandering-delay`: up to 100 ms each way, with 5% loss | Worst p99, ms | 208, 207, 208 | 190 | 500 |
| `recovery/crossing-clients`: four times the load for 4 s, on lines that were 60% full | Failed, % | 0.01, 0.31, 0.10 | | 1 |
| `hard/too-narrow`: for 8 s the lines carry two thirds of the load | Failed, % | 1.7, 0, 0 | | 3 |

The first row leaves out the fault's first 3 s, in which some writes take up to 1.9 s. In `crossing-clients` the worst p99
is 3.3 to 4.6 s.

**Each scenario has also missed its aim,** mostly when processors were short. On four to seven cores, `wandering-delay`
took **672 and 1,154 ms** in two of 18 runs, and `crossing-clients` failed **2.2 and 6.8%** in two of five. On an earlier
build, `too-narrow` failed **4.9%** in one of twelve. [The journal](too-narrow.md#l47-gathering-and-not-resting) lists the runs.

**†** Offered three times the writes that its lines carry, a group served 76 to 92% of its peak, and had its usual p99 about 2 s
after the lines healed. Those clients' own bytes did not use the lines. With clients that retry across them, 29 to 38% of
requests failed. [The journal](too-narrow.md#results) has the runs.

**†** `go run ./bench/lines` sweeps the lines' rate, buffer and loss, and compares Holdfast with a build that sends no extra
copies of packets. The aim is no more failures or leader changes than that build, and a p99 at most a fifth higher.
It was **missed at 13 of 120 points** on real processes, 12 of them with 15 nodes, and 23 more were unclear. Where the
load did not fit and half the packets were lost, both builds lost leaders.
[The sweep](results-before-0.4.0/narrow-lines.md) has each point.

### One group's peak

`bench/against-etcd.sh` keeps 1,536 requests in flight to five nodes on loopback for 10 s, with 256-byte values, and
checks every answer. Holdfast's writes carry request IDs, and etcd's do not.

| Load | Server | Thousands a second | CPU | Worst p99, ms |
| --- | --- | --- | --- | --- |
| 79% reads | Holdfast | 200 (173-202) | 57 (57-59) | 21 (21-23) |
| | `3f89889` | 147 (146-149) | 77 (77-79) | 26 (26-27) |
| | etcd | 69 (60-71) | 234 (233-238) | 57 (53-58) |
| Only writes | Holdfast | 99 (91-110) | 114 (112-117) | 36 (31-42) |
| | `3f89889` | 88 (78-89) | 151 (145-154) | 43 (38-52) |
| | etcd | 37 (35-38) | 450 (446-458) | 111 (110-124) |

The rates are **2.9 and 2.7 times** etcd's, against aims of 5 and 6. The CPU is **a quarter** of etcd's, against an aim of an
eighth. Its floor at 79% reads is about 14 µs. The referee itself stops at 230,000 to 320,000 requests a second.
The host withheld up to 13% of the processor time in these runs.

### Other kinds of request

One group of five nodes and its load share eight cores, for a few seconds. The pipelines are
`redis-benchmark -c 64 -P 16 -r 100000 -d 256`, whose reads find no key. The other loads come from a small generator that
is not in this repository. Neither checks values. Each cell covers five runs. **The host was crowded, and withheld
about 30% of the processor time,** so the rates are low and the ratios are rough.

| Load | Thousands a second | Those of `3f89889` | CPU | Floor | CPU, to that build's | Aim |
| --- | --- | --- | --- | --- | --- | --- |
| Pipelined `GET` | 177 (148-252) | 146 (106-248) | 12.1 (10.1-13.7) | 2 | **0.85** | 0.6 |
| Pipelined `SET` | 46 (40-61) | 36 (30-54) | 85 (75-102) | 15 | **0.64** | 0.6 |
| `MULTI` with two `SET`s | 24 (20-24) | 20 (14-23) | 209 (203-226) | 36 | **0.75** | 0.6 |
| TLS, 79% reads | 47 (32-61) | 36 (24-51) | 94 (77-126) | 15 | **0.78** | 0.6 |
| 4 KB values, 79% reads | 25 (21-31) | 20 (13-25) | 157 (151-175) | 30 | **0.73** | 0.6 |
| 100 KB values, 79% reads | 1.4 (1.4-1.7) | 1.6 (1.1-1.9) | 2,419 (2,217-2,625) | 420 | **0.95** | 0.6 |
| A quiet group | 1.6, fixed | 1.6 | 993 (907-1,045) | 240 | **0.69** | 0.5 |

**†** On a quiet host, pipelined `GET` ran at 375,000 a second against that build's 349,000, for **0.65** of its CPU
([the runs](less-garbage.md)). On another, a quiet group sent 7.0 packets a request, which is **0.69** of that
build's, against an aim of half. Its write p99 was no worse, at 2.1 ms.

### Against replicated Valkey

`go run ./bench/interfaces PROGRAM...` times builds of Holdfast and `valkey-server` in turn, under pipelines, TLS,
transactions, TTLs, hashes, scripts, streams, messages and large values, and checks every answer. `VALKEY=valkey-server bench/against-etcd.sh`
adds Valkey to the peaks above. In both, Valkey has five copies that sync every write, and a client sends `WAITAOF` for
a majority behind its writes. That setup does not promise what Holdfast does:

- Nothing replaces a failed primary. With Sentinel or a cluster, the replica that is promoted may lack a confirmed write.
- A read may show a write that no replica has yet, and a primary that is cut off goes on answering reads.
- A write whose reply is lost cannot be retried safely, since there are no request IDs.
- Messages are not stored, and the links between the copies are not encrypted.

These are of 0.5.0 before its release. The servers and the load shared three cores of a busy AMD EPYC, for three runs
of 2.5 s after 3 s of warming, so they are rough. A new node's heap is still growing then, which
[doubles the cost of the largest values](other-interfaces.md).

| Load | Holdfast's CPU | Valkey's CPU | Thousands a second: Holdfast | Valkey |
| --- | --- | --- | --- | --- |
| 79% reads | 46 (41-54) | 28 (23-32) | 43 | 23 |
| The same over TLS | 50 (43-56) | 37 (34-37) | 39 | 18 |
| Pipelines of 16, over many slots | 33 (32-41) | 9 (9-11) | 71 | 91 |
| 4 KB values | 113 (102-142) | 33 (29-43) | 20 | 38 |
| 100 KB values | 3,138 (3,124-3,203) | 267 (230-271) | 0.8 | 2.8 |
| `MULTI` of three commands | 141 (130-141) | 60 (58-62) | 17 | 12 |
| `XADD`, and a blocked `XREAD` | 281 (168-302) | 101 (86-108) | 8.5 | 9.7 |
| `PUBLISH`, and its subscriber | 141 (127-241) | 26 (24-31) | 15 | 40 |

### Large loads on one machine

`holdfast-lab run SCENARIO` runs these in [the lab](../cmd/holdfast-lab/README.md) for 30 s or more, and checks every answer. `full-rate` sends
190,000 requests a second to 120 groups on 15 nodes. The figures are of 0.5.0 before its release, on 32 AMD EPYC cores of
the Zen 3 generation, with data on disk. **The aim of 50 ms was met in one healthy run of three, and in no gray run.**

Here `7789bdc4` took turns with 0.4.0, whose lab judged both. It failed no request, and no leader changed.

| Load | Worst p99, ms | Aim | Write p50, ms | CPU | Core-seconds that the host withheld |
| --- | --- | --- | --- | --- | --- |
| `full-rate` | **98, 52**, 42 | 50 | 35, 25, 24 | 81, 80, 81 | 24, 4, 1 |
| The same, 0.4.0 | **failed, 290, 337** | 50 | 1,184, 35, 30 | 105, 95, 95 | 152, 8, 3 |
| `full-rate-gray`: 30% loss and a cut | **122, 84, 69** | 50 | 44, 32, 27 | 83, 82, 81 | 18, 2, 0 |
| The same, 0.4.0 | **failed, 1,236, 498** | 50 | 543, 56, 46 | 98, 97, 96 | 79, 7, 4 |

The host starved 0.4.0's first runs, which failed 15% and 5% of their requests, so they are no fair comparison. The
floors are about 3.5 ms and 45 µs. The nodes and the lab keep 24 of the 32 cores busy, so the tail also depends on the
machine's other tenants. The journal says [where the time goes](whole-load.md).

**On a starved host, `7789bdc4` missed the aim in all 18 runs of the other faults,** and 15 of them failed requests. Every
answer was right. These runs cannot show whether it is better or worse than the earlier build below.

| `full-rate-` | Worst p99, ms | Aim | Failed, % | Write p50, ms | CPU | Leader changes | Core-seconds withheld |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `stutter` | **1,086, failed, 1,907** | 150 | 0, **33, 0.002** | 117, 2,877, 33 | 75, 89, 73 | 0, **12**, 0 | 375, 470, 120 |
| `dark` | **all failed** | 50 | **55, 23, 0.8** | failed, 1,638, 130 | 92, 78, 73 | 40, 40, 40 | 756, 426, 241 |
| `gray-crossing` | **all failed** | 100 | **57, 8.3, 16** | failed, 592, 785 | 121, 88, 91 | 0, 0, 0 | 776, 150, 224 |
| `return` | **failed, failed, 2,035** | 50 | **67, 23**, 0 | failed, 1,826, 56 | 120, 82, 77 | 40, 40, 40 | 777, 405, 96 |
| `wiped` | **failed, failed, 437** | 50 | **66, 6.3**, 0 | failed, 819, 65 | 132, 79, 79 | **70**, 8, 8 | 724, 279, 170 |
| `silent` | **all failed,** the other groups too | 400 | **50, 7.4, 2.4** | failed, 674, 555 | 107, 83, 83 | 8, 8, 8 | 632, 298, 193 |

The figures from a quiet host are of the earlier `4916d63f`. No request failed, and no leader changed without need.

| Load | Worst p99, ms | Aim | Write p50, ms | CPU | Core-seconds that the host withheld |
| --- | --- | --- | --- | --- | --- |
| `full-rate-stutter`: every node pauses | **223**, 112, 124 | 150 | 29, 19, 21 | 84, 83, 83 | 16, 1, 5 |
| `full-rate-dark`: a zone is silent | **107**, 47, **90** | 50 | 22, 17, 19 | 80, 82, 81 | 8, 0, 4 |
| `full-rate-return`: a zone returns | **632, 509, 874** | 50 | 19, 19, 18 | 84, 86, 85 | 1, 1, 1 |
| `full-rate-wiped`: a wiped node returns | 43, 41, 47 | 50 | 18, 18, 17 | 86, 87, 87 | 1, 1, 1 |
| `full-rate-silent`: a silent leader's groups | **487, 447, 428** | 400 | 20, 17, 17 | 86, 86, 86 | 2, 1, 1 |
| The other groups in those runs | **66**, 46, 45 | 50 | | | |
| `hot-city-200k`, one run | 30 | 50 | 10 | 55 | 0 |
| `hot-city-lossy`, one run | 22 | 50 | 11 | 121 | 0 |

The plot, and the rest of this section, are of 0.4.0.

![The p99 of all requests in each quarter second of full-rate-gray](../docs/results/gray.svg)

**`full-rate-gray` leaves this machine no slack.** On one whose other tenants took 14% of the time, two runs of three
failed 2.3% and 1.4% of their requests.

**`full-layout`, 600 processes at 40,000 requests a second, does not fit this machine.** The aim is no failure, and one
change of leader. Each build ran once, for 10 s, while other tenants took 10 to 17% of the time. This one failed 95% of
the requests and changed leaders 14 times. `3f89889` failed 91%, and the lab saw no change of leader.

### Overload

**†** `holdfast-lab run overload` offers five nodes three times their measured capacity for 15 s, from 20,000 connections whose
clients give up after 500 ms. The aims are 80% of capacity, no change of leader, and the usual p99 within 2 s. Several
labs ran side by side, each on its own cores. No leader changed, and a patient client always logged in within 1.1 s.

| Cores | Capacity, thousands a second | Goodput in the surge, % | The clients' own backlog after it, s | Then the usual p99 within, s |
| --- | --- | --- | --- | --- |
| 12, shared with the lab | 83, 103, 107 | 110, 87, 89 | 7.2, 7.8, 7.2 | 0, 0, 0.2 |
| 6, shared with the lab | 52, 64, 65 | **69, 62, 67** | 9.0, 10.5, 10.5 | 0, 0, 0 |
| 3, and 5 others for the lab | 46, 49, 50 | **74, 64, 64** | 9.2, 12.5, 11.5 | 0.2; the other two runs ended first |

The host withheld time while the first capacities were measured, which flatters those shares. Another 4 to 10% was
answered after the clients had [kept it for five seconds](../cmd/holdfast-lab/README.md#surges). Counted from the end of the surge, **recovery
takes 7 s or more,** because the clients' backlog overloads the cluster for that long.
In a later series on a busier host, a close variant of this build kept only about **50%** on six cores.
[The journal](lobby.md) has that, and the comparisons.

### Six hundred nodes

**†** Six hundred nodes ran on 150 virtual machines of four or eight cores, in three zones 2 ms apart, with 120 groups. Sixteen more
machines [sent](../cmd/holdfast-lab/README.md#from-several-machines) 190,000 requests a second, unevenly spread over the groups, for 20 s a run. Every answer was checked, and no leader changed without need.
**The machines' hosts were crowded,** and withheld about a quarter of the processor time that the servers asked for, so the tails are longer than dedicated machines should give.

| Condition | Worst p99, ms (aim: 50) | Failed | Cores that the nodes used |
| --- | --- | --- | --- |
| Healthy | **392, 1,826, 689** | 0 | 108, 108, 121 |
| Healthy, `3f89889` | 874, 466, 249 | 0 | 142, 142, 141 |
| 30% loss between two zones, and a cut between two | **277** | 0 | |
| The busiest leader's machine falls silent | **4,343**, for another group | **0.03%** | |
| 380,000 requests a second | failed | 0.14% | |

On these hosts the tail is no better than that of `3f89889`, and was worse in two pairs of three. With paused nodes on
one machine, that difference [did not repeat](bugs/H70-tails-on-crowded-hosts.md).
On another set of machines, the median sender's worst p99 was 49 to 92 ms, against 134 to 1,348 for `3f89889`.
After a power cut in which one machine stayed dead, only the group that had a voter on it was left waiting.
[The journal](six-hundred-nodes.md) has the method and its limits.

### Data larger than memory

**†** Each column is one group of three replicas with values of 1,000 bytes. The lab delays by 1 ms each read that misses its simulated page cache. Latencies are at 4,000 requests a second.
Every history was linearizable.

- **0.54 and 5.4 GB:** `bench/cold.sh`, with the nodes and their clients on eight cores in all, and 256 requests in flight at a peak. Caches are sized for a memory of a quarter of the replica. The files are in memory, so syncs are free. Ranges cover three runs.
- **17 GB:** one run, on three virtual machines of eight cores with disks of their own, and a fourth for the load. The kernel held each node to 4 GiB, page cache included. Their hosts were crowded, round trips were about 2 ms, and a peak had 1,024 requests in flight.

| | Aim | 0.54 GB | 5.4 GB | 17 GB |
| --- | --- | --- | --- | --- |
| Storing the data, with no delay of reads (one run) | | 9.9 s | 78 s, on 24 cores | 397 s, at 68,000 keys a second at first and 36,000 at the end |
| Peak with half the requests cold, a second | 20,000 | **19,400** to 22,400 | 27,700 to 29,200 | 25,200 |
| Hot reads' p99 with a tenth cold | 1.5 times the usual | 3.3 to 3.6 ms, against 2.7 to 3.2 | 3.1 to 3.3 ms, against 2.1 to 2.2 (**1.52 times** in one run) | 18.1 ms, against 14.9 |
| Peak of new keys, a second | 20,000 | 23,300 to 25,300 | 29,300 to 30,400 | 30,600 |
| All replicas level after they lose power, with empty page caches | 10 s | 1.1 to 1.2 s | 1.0 to 1.3 s | 1.9 s, after `SIGKILL` and the loss of the seals |
| A follower level after 15 s away, under 2,000 writes a second | it catches up | 0.8 to 0.9 s | 0.7 to 0.8 s | 1.7 s |
| Hot reads' p99 while cold keys are deleted, 100 to a `DEL` | twice the usual | 4.6 to 6.4 ms, against 2.5 to 3.7 (1.7 to 2.0 times, in six runs) | 1.5 ms, against 0.8, in one run on another machine. Three more, while its host was crowded, gave 3.9 to 7.1 ms, against 9.7 to 15.6 | not measured |
| The same while cold keys expire | twice the usual | **6.3 to 8.1 ms**, against 2.4 to 2.6 | 2.8 to 3.3 ms, against 2.2 to 2.5 | not measured |
| Backup under load (one run) | 2.2 GB/s over all groups | 12.3 s | 60 s (91 MB/s) | 287 s (63 MB/s), where one stream between the machines got 71 MB/s |
| Verify; restore (one run) | | 0.5 s; 2.1 s | 5.1 s; 17 s | 23 s; 134 s |

**Memory.** With 17 GB and a limit of 4 GiB, no node was resident in over 1.4 GiB. With 1.7 GB and a limit of 410 MiB, none was resident in over 336 MiB, and the peaks were 31,700 new keys and 28,800 half-cold
requests a second, with no delay of reads. A follower was also rebuilt there under 8,000 writes a second, of which none failed. No node was killed. The lab sizes only a node's caches, so its nodes for 128 MiB held up to 350 MB.

**A slow disk.** Storing new keys writes each byte about ten times. With disks limited to 125 MiB/s, a bulk load that outran them stored 18,500 to 20,500 keys a second for seven minutes, and no leader changed in three runs.
Other requests were slow meanwhile: their writes' median was **155 to 618 ms**, and **1 to 8% failed**, nearly all for want of a free connection among their 60. Those nodes had 16 or 32 GiB. See [the journal](slow-disks.md).

**Backups of 2 TB were not measured.** One command took 12.8 GB from 32 idle nodes on the same machine, once their pacers had sped up. Files were in memory, and TLS was off.

| The command's cores | 1 | 2 | 4 | 8 | 12 |
| --- | --- | --- | --- | --- | --- |
| GB/s, in three or four runs | 0.40 to 0.46 | 0.71 to 0.75 | 1.1 to 1.4 | 1.8 to 2.5 | 2.3 to 3.1 |

Its limit is processor time, at 2.2 to 2.8 s for each GB, of which a third is SHA-256 and most of the rest is the kernel's. A node whose reads take 1 ms sends 94 MB/s (`bench/backup.sh`).
By extrapolation, 2 TB in 15 minutes needs 24 groups at once, which the default of 32 allows, and a machine of 12 cores that can receive and write 18 Gbit/s. See [the journal](real-size.md).
