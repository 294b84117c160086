# Results

*This was a page of the manual until 0.4.0, and is kept as it stood. [Results](../../docs/results.md) has the current figures.*

Holdfast measured on one machine, against its targets, against etcd 3.7, and against its own first
working build, `22d91b2`. [Real machines](real-machines.md) has the runs on separate ones.

Syncs, encryption and request IDs were on, every run had fresh data, and every answer was checked. None was
wrong. No run was repeated to improve a figure. The commit is `7672604` unless the text says otherwise.
All these commits read under leases, which are no longer the default; [Q1](../bugs/Q1-paused-leader-stale-read.md) has what the default costs.
They also predate [notices of death](../notices-of-death.md#figures), so a killed leader costs them some 400 ms, and [caches that size themselves](../../docs/configuration.md#memory).

**Two machines** were used, both virtual, with 32 cores, and running nothing else. All the nodes, the load and the
simulated network share one machine's cores, kernel and disk. Figures are from the *Xeon* unless they say *EPYC*.
**The EPYC is about a quarter slower, and its host is often busy:** it does not hold the whole load. So do not
compare across them, or with [the earlier results](../earlier-results.md), which are all from the EPYC.

| Aim | Measured | Commit | |
| --- | --- | --- | --- |
| the referee's marks for bad links and crashes | 17 of 17 | `7a9758a` | met |
| 2.5 times etcd's throughput at 79% reads | 2.65 times on the EPYC | `7672604` | met; **missed** by `18db096` |
| the same with only writes | 2.65 times on the EPYC | `7672604` | met; [**missed**](../earlier-results.md#builds-that-were-never-committed) by a build shortly before |
| a third of etcd's CPU for each operation | 0.31 and 0.33 on the EPYC | `7672604` | met, barely |
| a hot group at 100,000 a second, p99 25 ms | 11 and 10 ms | `7a9758a` | met; missed on the EPYC |
| the groups beside it within twice their usual p99 | at most 2.05 and 1.9 times | `7a9758a` | met in one run of two |
| 190,000 a second, write p99 50 ms | 51, 58 and 61 ms | `7672604` | **missed**, narrowly |
| the same through loss and a cut, 100 ms | 148, 98 and 68 ms | `7672604` | met in two runs of three |
| the same with a node killed, back in 2 s | only its own groups changed leader | `7672604` | met in two runs of three |
| 600 processes: start in a minute, 60 MB each and 8 cores when idle | 12 s, 37 MB, 5.8 cores | `7a9758a` | met; `368f6c2` took 9.2 cores on the EPYC |
| 600 processes: 40,000 a second for five minutes, through faults | no failure and no needless change; worst write p99 277 ms | `7a9758a` | met on one machine |
| idle traffic independent of groups and nodes | 133 to 138 packets a second for each node | `368f6c2` | met |

## Gray links

The [referee](../../bench/referee/README.md) is a black-box judge that shares no code with Holdfast.
Every mark was met, no request failed, and no leader changed without need. Times are in milliseconds.

```sh
(cd bench/referee && go build -o bin/ ./cmd/...) && go build -o bin/ ./cmd/holdfast
sudo bench/referee/scripts/marks.sh bin/holdfast
```

The *headline* is the write p99 of the worst group and client zone while the fault lasts. A *freeze* is
the longest that a group had a write waiting and completed none.

| Scenario | Mark | Headline | Freeze (mark) | Leader changes | `5917104` on the EPYC, three seeds | etcd, worst of 3 |
| --- | --- | --- | --- | --- | --- | --- |
| healthy | 10 | 4.6 | 5 (100) | 0 | 7.3, 7.1, 7.8 | 10.4 |
| lossy | 25 | 5.0 | 5 (150) | 0 | 8.3, 8.5, 8.4 | 1,018 |
| lossy-all | 25 | 4.8 | 6 (150) | 0 | 6.6, 6.8, 6.6 | 2,692 |
| one-way | 25 | 5.3 | 6 (150) | 0 | 8.1, 8.6, 8.4 | 1,025 |
| bridge | 25 | 6.5 | 7 (150) | 0 | 8.6, 8.2, 8.7 | 1,028 |
| star | 25 | 6.6 | 8 (150) | 0 | 9.1, 9.2, 9.1 | 995 |
| slow | 55 | 22 | 22 (150) | 0 | 24, 24, 24 | 59 |
| collision | 500 | 56 | 45 (500) | 0 | 57, 71, 73 | 56% failed |
| deaf-follower | 300 | 199 | 19 (150) | 0 | 235, 223, **338** | 510 |
| deaf-leader | 600 | 244 | 410 (600) | 1 | 270, 283, 307 | 1,016 |
| kill-leader | 600 | 243 | 409 (600) | 1 | 248, 295, 330 | 518 |
| pause-leader | 600 | 511 | 397 (600) | 1 | 513, 513, 513 | 1,014 |
| mtu | 1,500 | 4.5 | 7 (1,500) | 0 | 7.1, 6.9, 7.1 | 1.4% failed |
| wipe-follower | 25 | 4.3 | 9 (150) | 0 | 6.0, 6.0, 5.8 | 10.3, stays down |
| rollback-follower | 25 | 4.4 | 10 (150) | 0 | 5.8, 5.8, 5.9 | 10.6, stays down |
| fleet/flaky-host | 50 | 6.1 | 11 (250) | 0 | 10.4, 9.9, 9.6 |  |
| fleet/daily | 50 | 8.3 | 14 (250) | 0 | 17, **154**, 14 |  |

- This is one run of each on `7a9758a`, the one-group scenarios five at a time; `7672604` met all seventeen too. Most of the gain over the earlier column is the machine's.
- **deaf-follower swings widely,** and has missed its mark before. A node that hears nothing waits out its timeout before it
  turns its own clients away, since [refusing sooner breaks a promise](../../docs/promises.md), and the p99 falls among those waits.
- On the EPYC, `22d91b2` took 64, 40 and 61 ms for fleet/daily.
- etcd's column is from [its baseline](../../bench/referee/BASELINE.md), taken earlier on another 32-core machine.
  A figure near 515 or 1,020, ours in pause-leader too, is one or two of the clients' 500 ms timeouts.

![p99 over time through a bridge cut and a leader's crash](results/one-group.svg)

The charts over time show the p99 of all requests in each quarter second, from [the lab](../../cmd/holdfast-lab/README.md). This one is of `5917104` on the
EPYC: `bench/step-down.sh bridge 1600` and `kill-leader 1600`. `bench/plots.sh` redraws them.

## Narrow lines

The table above is from before the [congestion controller](../../docs/design.md#congestion-control), which sends fewer copies. These are the headlines with it, at three
seeds, on 32 cores. No request failed and no leader changed. [narrow-lines.md](narrow-lines.md) has the sweep.

| Scenario | Mark | `94cc91b` | `fe333b2` | `ea20cd5`, on a contended host |
| --- | --- | --- | --- | --- |
| fleet/narrow-lossy | 25 | 61% failed | 20, 15, 15 | **28**, 25, 17 |
| hard/narrow-lossy | 30 | up to 29% failed | 21, 19, 19 | **31, 82, 42** |
| hard/choked-pair | 12 | 6.7 | 11.5, 11.2, 11.5 | **21, 53, 39** |
| hard/lossy-everywhere | 12 | 5.1 | 9.5, 9.2, 9.3 | **18, 52, 28** |
| its bytes between zones for each request | 2,500 | 4,118 | **2,597 to 2,633** | 2,228 to 2,339 |
| hard/calm, which has no fault | 10 | 4.3 | | **16, 38, 25** |

**`ea20cd5` has not been shown to meet its marks.** Its host withheld processor time, as the last row shows, and a late host also sends fewer
copies, which flatters the bytes. In its one quiet batch lossy-all took 7.3 ms, mtu 8.3, star 8.9 and hard/blinking 9.4, all within their marks.
It ran 24 scenarios at three seeds with right answers, no failed request and no needless change of leader, but most missed the headline there.

`96bfc92`, with a later change to the controller, ran 23 scenarios **once each**, on virtual machines of eight cores. Every answer was right,
no request failed, and no leader changed needlessly. Twenty met their marks.

| Scenario | Mark | `96bfc92` |
| --- | --- | --- |
| hard/narrow-lossy | 30 | 16.4 |
| hard/choked-pair | 12 | 8.2 |
| hard/lossy-everywhere | 12 | 7.1, but **2,613 bytes** against 2,500 |
| lossy, lossy-all, one-way, bridge, star, mtu | 12 | 4.0 to 6.2 |
| collision | 250 | 91 |
| fleet/narrow-lossy and fleet/daily, whose 15 nodes are meant for 32 cores | | **225 and 124**, both misses |

Those two then ran three times each on 32 cores, on a host that withheld some processor time, at `9879315`. **Each met its 25 ms only in the quietest run.**

| Scenario | `94cc91b` | `9879315` |
| --- | --- | --- |
| fleet/narrow-lossy | 74 to 77% failed, with 585 to 851 leader changes | 33, 28, 23 ms, with no failure or change |
| fleet/daily | 58, 32, 35 ms | 34, 40, 23 ms |

## The soak

`holdfast-lab soak` mixes every link, process, disk and clock fault on 15 nodes and 120 groups, at 5,000 requests a
second, here on a machine shared with other tests. No answer was wrong and no write was lost.

| Run | Operations checked | Largest node in each third, MB |
| --- | --- | --- |
| 30 minutes, seed 1, `5917104` | 9.6 million | 287, 306, 344 |
| 30 minutes, seed 2, `d1654ac` | 9.5 million | 291, 313, 336 |
| 30 minutes, seed 1, `6840b2b` | 9.5 million | 297, 340, 343 |
| the same with `--set 'cluster: {flags: [--cache-size, "32"]}'`, `a776e85` | 9.6 million | 213, 231, 225 |
| 30 minutes, seed 3, `7672604` | 9.6 million | 250, 313, 343 |
| `lab run soak-unbroken`: 15 minutes on five nodes that never restart, with small caches, `6840b2b` | 4.1 million | 247, 250, 253 |
| `lab run soak-members`, 150 s at 2,000 a second, seeds 1 to 3, `5c7e99e` | 350,000 each, through 44 or 45 drains and adds | |

Nothing leaks. The soak starts with no data, and **memory follows the data up**: these runs' cache of
192 MiB never fills. With a cache that does fill, memory is flat. [The journal](../memory.md) says what grew, and how we know.

## Peak throughput, against etcd and the baseline

One group of five, 512 requests in flight, 256-byte values, 10 s. The servers took turns, three runs
each: median (least-most). etcd is spared request IDs, which all of Holdfast's writes carry.

```sh
git worktree add ../baseline 22d91b2 && go -C ../baseline build ./cmd/holdfast
BASELINE=../baseline/holdfast bench/against-etcd.sh
```

| Machine | Mix | Server | Operations a second | CPU µs for each | Write p99, ms |
| --- | --- | --- | --- | --- | --- |
| EPYC | 79% reads | `7672604` | 130,541 (129,669-140,382) | 86 (82-87) | 11.7 (10.6-11.8) |
| | | `22d91b2` | 105,386 (88,176-111,420) | 144 (139-159) | 15.5 (14.0-18.1) |
| | | etcd 3.7 | 49,181 (48,665-53,583) | 278 (267-279) | 17.0 (16.1-17.8) |
| | only writes | `7672604` | 84,750 (79,283-89,276) | 156 (152-159) | 15.2 (15.1-16.1) |
| | | `22d91b2` | 61,705 (61,100-67,923) | 253 (240-256) | 20.3 (20.0-21.9) |
| | | etcd 3.7 | 32,004 (30,484-32,547) | 468 (461-479) | 39.1 (38.8-39.6) |

On the Xeon, one run each of `7a9758a` and etcd gave 217,487 against 79,290, and 119,556 against 43,784. The ratio moves with
the machine and the day: `18db096` gave 2.42 at 79% reads on the EPYC. Writes are bound by hand-offs to the group's one state machine,
which spends two fifths of its time committing to Pebble.

## Peak throughput, `d8e14c0` against `94cc91b`

The aim is to stay within 5% of `94cc91b`. **At 79% reads on one group the median missed that, at 6.0% lower;** the other two loads met it.
The builds took turns on the EPYC, `94cc91b` first, for three runs of 10 s each, shown in order. No answer was wrong, no request failed and no leader changed.

```sh
for commit in 94cc91b d8e14c0; do git worktree add ../$commit $commit && go -C ../$commit build -o bin/ ./cmd/holdfast; done
for run in 1 2 3; do for commit in 94cc91b d8e14c0; do bench/peak.sh ../$commit/bin/holdfast; done; done
```

| Load | Commit | Operations a second | Median | CPU µs for each | Write p99, ms |
| --- | --- | --- | --- | --- | --- |
| one group, 79% reads | `94cc91b` | 123,650, 142,348, 147,092 | | 91, 81, 80 | 12.4, 11.3, 10.3 |
| | `d8e14c0` | 131,236, 133,773, 144,308 | **-6.0%** | 87, 87, 82 | 11.6, 11.6, 10.3 |
| one group, only writes | `94cc91b` | 74,411, 85,566, 90,758 | | 168, 153, 150 | 18.0, 15.8, 15.7 |
| | `d8e14c0` | 84,335, 86,965, 92,725 | +1.6% | 160, 153, 151 | 15.8, 14.6, 13.2 |
| 15 nodes, 120 groups, 79% reads | `94cc91b` | 129,918, 148,637, 155,893 | | 137, 121, 115 | 70.9, 52.2, 50.6 |
| | `d8e14c0` | 142,755, 154,188, 158,399 | +3.7% | 127, 120, 116 | 58.4, 54.2, 50.8 |

Three runs cannot settle a difference so small. Each median lies within the range of `94cc91b`, whose first run met a busy host, and both builds grew faster
from run to run. But in both later pairs `d8e14c0` was the slower at 79% reads on one group, by 6.0% and 1.9%, so a small loss there is likely.

## The whole load on one machine

15 nodes, 120 groups, 1 ms between zones through the link proxy, and as many of 20,000 clients as a limit
of 20,000 open files allows (19,722). Runs last 12 s, not the scenario's 30 s, and take seeds 1, 2 and 3.

```sh
bench/step-down.sh full-rate 190000 160000
bench/step-down.sh full-rate-gray 190000
bench/step-down.sh full-rate-kill 190000
SET='workload: {reads: 0.2, puts: 0.6, assignments: 0.15, increments: 0.05}' bench/step-down.sh fleet 80000 40000
```

| Scenario | Requests a second | Failed | p99 of all, ms | Worst write p99, ms | Leader changes | Mark |
| --- | --- | --- | --- | --- | --- | --- |
| healthy | 190,000 | 0 | 22, 32, 32 | **51, 58, 61** | 0 | 50 |
| healthy, `7a9758a` | 160,000 | 0 | 15 | 27 | 0 | 50 |
| 30% loss and a cut | 190,000 | 0 | 41, 42, 37 | **148**, 98, 68 | 0 | 100 |
| the same, `4494010`, in turn with those | 190,000 | 0, 527, 0 | 330, 1,348, 79 | **953, 2,696, 155** | 0 | 100 |
| a node killed | 190,000 | 0 | 23, 30, 30 | 401, 410, 419 | 8, its own | 50 after 2 s |
| 30% loss and a cut, `7a9758a` | 190,000 | 0 | 32 | 51 | 0 | 100 |
| 80% writes, `7a9758a` | 80,000 | 0 | 20 | 30 | 0 | 50 |
| | 40,000 | 0 | 32 | **61** | 0 | 50 |
| EPYC: 30% loss and a cut, seed 1 | 80,000 | 0 | | **117**, 72, 90 | 0 | 100 |
| the same, `4494010`, in turn with those | 80,000 | 0 | | **165, 119, 158** | 0 | 100 |

At 190,000 the nodes use 19 cores and the lab 5, or 100 µs a request. What is left of the tail is turns of the loop and syncs that take 15 to 45 ms,
as 15 processes share the cores and the disk. After the third kill, one quarter second 3.75 s later had a p99 of 53.5 ms.
The write-heavy mix was worse at the lower rate; [the shared disk](../stalls.md) is the likely cause.
**The EPYC is saturated at that rate:** `7b4b14b` gave 520 ms there when healthy, and 1.3% of requests failed under loss and a cut.
[The journal](../repairs.md) explains the stall that `4494010` has.

![p99 over time through loss and a cut](results/gray.svg)
![p99 over time through a node's crash](results/kill.svg)

## A hot city

`holdfast-lab run hot-city --duration 12s` sends 100,000 requests a second to one of eight groups on five nodes, and takes 8 cores.
On `7a9758a`, with seeds 1 and 2, the hot group's p99 was 10.8 and 9.9 ms, against a mark of 25. The other groups' rose from 4.5 ms to between 6.0
and 9.5, so **one group in one run just missed** its mark of twice. Groups on a node share its loop and its log. On the EPYC, before the last change
to the loop's pacing, [both marks were missed](../stalls.md).

## 600 processes

`holdfast-lab run full-layout` runs 120 groups at 40,000 requests a second for five minutes, through 30% loss, a cut and a crash. In one run
of `7a9758a` the 600 processes were ready in 12 s, and served all 12.0 million requests on 16,800 connections. One leader changed, for the crash.

| | p50, ms | p99, ms |
| --- | --- | --- |
| reads | 7.0 | 114 |
| writes | 39 | 124 |
| writes of the worst group and zone | | 277 |

It holds, but slowly, and we tried no higher rate. The nodes took 23 cores and the lab 5, and 7% of packets left the proxy late. A write takes five times
as long as a read, which points to the one disk under 600 logs. The busiest node grew to 253 MB. Idle, by `bench/cost.sh 600:120`, they use 5.8 cores and
37 MB each at most. On a busy EPYC, `368f6c2` held [only 2,000 a second](../earlier-results.md#600-processes); we did not repeat that.

## Cost by nodes and groups

`bench/cost.sh` takes one 3 s sample for each figure, with no proxy. These are of `368f6c2` on the EPYC. CPU for each operation includes the idle cost.

| Nodes | Groups | Idle, each node: millicores | packets/s | MB | CPU µs an operation: 10/s a node | 5,000/s in all |
| --- | --- | --- | --- | --- | --- | --- |
| 5 | 1 | 16 | 133 | 34 | 3,195 | 685 |
| 15 | 3 | 16 | 134 | 34 | 3,303 | 1,032 |
| 60 | 12 | 16 | 134 | 33 | 3,314 | 1,305 |
| 600 | 120 | 15 | 134 | 35 | 3,706 | 4,152 |
| 5 | 10 | 24 | 134 | 34 | 4,988 | 820 |
| 5 | 100 | 21 | 133 | 40 | 5,055 | 756 |
| 5 | 1,000 | 75 | 138 | 79 | 9,450 | 806 |

Idle traffic is one packet to each of four peers every 30 ms, whatever the size. At the same load on each node,
an operation costs 16% more on 600 nodes than on 5. Two things are **not flat**: a fixed load costs more as it
is spread thinner, and a node with 1,000 groups uses nearly five times the idle CPU of a node with one.

![cost by nodes](results/cost-nodes.svg)
![cost by groups](results/cost-groups.svg)
