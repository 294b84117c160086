# Earlier results

The figures as they stood before [repairs](repairs.md), [the work on stalls](stalls.md) and [quicker failovers](late-falls.md),
on a virtual machine of 32 cores (AMD EPYC). The present ones are in [../docs/results.md](../docs/results.md).
The gray-link figures are from commit `5917104`, and the rest from `368f6c2` unless a row says otherwise.

## Gray links

The [referee](../bench/referee/README.md) is a black-box judge that shares no code with Holdfast.
**49 of its 51 runs met their marks, and two missed.** Every answer was right, no request failed, and no
leader changed without need. Commit `5917104`; times in milliseconds.

```sh
(cd bench/referee && go build -o bin/ ./cmd/...) && go build -o bin/ ./cmd/holdfast
sudo bench/referee/scripts/marks.sh bin/holdfast . --seed 1      # then 2, 3, and --relay=false
```

The *headline* is the write p99 of the worst group and client zone while the fault lasts. A *freeze* is
the longest that a group had a write waiting and completed none.

| Scenario | Mark | Headline, seeds 1, 2, 3 | Worst freeze (mark) | Leader changes | No relay | etcd, worst of 3 |
| --- | --- | --- | --- | --- | --- | --- |
| healthy | 10 | 7.3, 7.1, 7.8 | 10 (100) | 0 | 7.1 | 10.4 |
| lossy | 25 | 8.3, 8.5, 8.4 | 14 (150) | 0 | 8.4 | 1,018 |
| lossy-all | 25 | 6.6, 6.8, 6.6 | 10 (150) | 0 | 6.5 | 2,692 |
| one-way | 25 | 8.1, 8.6, 8.4 | 12 (150) | 0 | 124 | 1,025 |
| bridge | 25 | 8.6, 8.2, 8.7 | 11 (150) | 0 | 105 | 1,028 |
| star | 25 | 9.1, 9.2, 9.1 | 16 (150) | 0 | 323 | 995 |
| slow | 55 | 24, 24, 24 | 23 (150) | 0 | 24 | 59 |
| collision | 500 | 57, 71, 73 | 41 (500) | 0 | 56 | 56% failed |
| deaf-follower | 300 | 235, 223, **338: missed** | 38 (150) | 0 | 171 | 510 |
| deaf-leader | 600 | 270, 283, 307 | 436 (600) | 1 | 255 | 1,016 |
| kill-leader | 600 | 248, 295, 330 | 421 (600) | 1 | 254 | 518 |
| pause-leader | 600 | 513, 513, 513 | 413 (600) | 1 | 513 | 1,014 |
| mtu | 1,500 | 7.1, 6.9, 7.1 | 14 (1,500) | 0 | 7.0 | 1.4% failed |
| wipe-follower | 25 | 6.0, 6.0, 5.8 | 11 (150) | 0 | 6.0 | 10.3, stays down |
| rollback-follower | 25 | 5.8, 5.8, 5.9 | 12 (150) | 0 | 5.7 | 10.6, stays down |
| fleet/flaky-host | 50 | 10.4, 9.9, 9.6 | 15 (250) | 0 | 23 | |
| fleet/daily | 50 | 17, **154: missed**, 14 | 167 (250) | 0 | 255 | |
| fleet/daily, `baseline` | 50 | 64, 40, 61 | 89 (250) | 0 | | |

- **deaf-follower missed once.** A node that hears nothing waits out its timeout before it turns its own
  clients away, since [refusing sooner breaks a promise](../docs/promises.md). About 1% of requests need a second
  attempt, so the p99 probably falls among those waits, and swings widely.
- **fleet/daily missed once**, for its worst group and zone; the p99 of all writes in that run was 13 ms.
  We did not find the cause. The host kept our cores waiting for 93 core-seconds during those six runs.
- **With no relay** (one seed) the marks do not apply. Every answer was right and no request failed. The only
  further leader change was in star, where the old leader has no majority.
- The one-group scenarios ran four at a time, the fleet ones alone (both together with no relay).
- etcd's column is from [its baseline](../bench/referee/BASELINE.md), taken earlier on another 32-core machine.
  A figure near 515 or 1,020, ours in pause-leader too, is one or two of the clients' 500 ms timeouts.

### A later commit

Commit `034f2b2`, one run of each scenario, the one-group ones three at a time. Every verdict was ok, with no failed
request and no needless leader change. Sixteen marks of seventeen were met.

| Scenario | Headline | Scenario | Headline | Scenario | Headline |
| --- | --- | --- | --- | --- | --- |
| healthy | **10.8: missed** | slow | 28.5 | mtu | 9.8 |
| lossy | 10.7 | collision | 92 | wipe-follower | 9.3 |
| lossy-all | 10.1 | deaf-follower | 242 | rollback-follower | 9.5 |
| one-way | 8.8 | deaf-leader | 269 | fleet/flaky-host | 15.4 |
| bridge | 12.6 | kill-leader | 254 | fleet/daily | 20.2 |
| star | 11.8 | pause-leader | 513 | | |

Most fast rows are about 3 ms above the table before. That was the machine and not the code: run alternately and alone
on another, for 8 s, healthy gave 5.2, 5.4 and 5.4 ms at `5917104`, and 5.2, 5.3 and 5.3 ms at `034f2b2`.

With a leader killed under 100,000 requests a second from 19,722 connections, there were eight elections for its eight
groups, and no request failed. `retry-amplification` met all its marks. `retry-at-once` **missed** one: 6.75 s after the
kill, goodput was 94.9% for a quarter of a second, against 95%.

## Peak throughput, against etcd and the baseline

One group of five, 512 requests in flight, 256-byte values, 10 s. The three servers took turns, three runs
each: median (least-most). etcd is spared request IDs, which all of Holdfast's writes carry.

```sh
git worktree add ../baseline 22d91b2 && go -C ../baseline build ./cmd/holdfast
BASELINE=../baseline/holdfast bench/against-etcd.sh
```

| Mix | Server | Operations a second | CPU µs for each | Write p99, ms |
| --- | --- | --- | --- | --- |
| 79% reads | Holdfast | 130,386 (118,796-137,960) | 88 (85-95) | 13.3 (12.6-14.4) |
| | `baseline` | 107,470 (100,823-109,101) | 143 (141-147) | 14.8 (14.7-15.7) |
| | etcd 3.7 | 52,351 (45,471-52,436) | 273 (269-287) | 16.2 (16.0-18.7) |
| only writes | Holdfast | 88,992 (86,786-89,950) | 153 (149-159) | 16.7 (15.6-16.8) |
| | `baseline` | 66,342 (66,192-68,159) | 243 (240-244) | 19.3 (19.3-19.8) |
| | etcd 3.7 | 32,149 (32,018-32,714) | 461 (445-471) | 36.4 (36.0-40.3) |

Against `baseline`, that is 21% and 34% more operations, for 38% and 37% less CPU each;
[the journal](speed.md) follows the steps. The host kept our cores waiting for 41 core-seconds
in these 315 s. etcd reached 60,000 and 40,000 on the machine of its earlier baseline.

## The whole load on one machine

15 nodes, 120 groups, 1 ms between zones through the link proxy, and as many of 20,000 clients as a limit
of 20,000 open files allows. Each row is **one run of 12 s**, not the scenario's 30 s, so small differences mean little.

```sh
bench/step-down.sh full-rate 190000 140000 100000
bench/step-down.sh full-rate-gray 190000 100000 60000 30000
bench/step-down.sh full-rate-kill 190000 100000 60000
SET='workload: {reads: 0.2, puts: 0.6, assignments: 0.15, increments: 0.05}' bench/step-down.sh fleet 80000 40000 20000
```

| Scenario | Requests a second | Failed | p99 of all, ms | Worst write p99, ms | Leader changes | Cores: nodes + lab | Mark |
| --- | --- | --- | --- | --- | --- | --- | --- |
| healthy | 190,000 | 0 | 223 | 330 | 0 | 20 + 6 | **missed** |
| | 140,000 | 0 | 48 | 71 | 0 | 19 + 5 | **missed** |
| | 100,000 | 0 | 27 | 40 | 0 | 19 + 5 | met (50 ms) |
| the same, `a5711cb` | 100,000 | 0 | 28 | 43 | 0 | 19 + 5 | met |
| 30% loss and a cut | 190,000 | 11% | failed | failed | 7 | 19 + 7 | **missed** |
| | 100,000 | 0 | 57 | 169 | 0 | 18 + 5 | **missed** |
| | 60,000 | 0 | 82 | 283 | 0 | 17 + 4 | **missed** |
| | 30,000 | 0 | 23 | 62 | 0 | 13 + 3 | met (100 ms) |
| the same, `a5711cb` | 190,000 | 2% | failed | failed | 0 | 20 + 6 | **missed** |
| | 100,000 | 0 | 184 | 498 | 0 | 19 + 5 | **missed** |
| | 60,000 | 0 | 64 | 249 | 0 | 17 + 4 | **missed** |
| | 30,000 | 0 | 76 | 330 | 0 | 14 + 3 | **missed** |
| a node killed | 190,000 | 0 | 260 | 751 | 8 | 19 + 6 | **missed** |
| | 100,000 | 0 | 25 | 401 | 8 | 18 + 5 | **missed**: 55 ms, 7.5 s later |
| | 60,000 | 0 | 27 | 401 | 8 | 16 + 3 | met (under 50 ms after 2 s) |
| 80% writes | 80,000 | 0 | 74 | 155 | 0 | 21 + 4 | **missed** |
| | 40,000 | 0 | 43 | 76 | 0 | 19 + 3 | **missed** |
| | 20,000 | 0 | 47 | 88 | 0 | 16 + 3 | **missed** |

At 190,000 the machine is near saturation, and a gray fault tips it over: one group froze for 10 s.
With [shedding on saturated links](saturated-links.md), in `a5711cb`, the longest freeze was 0.5 s and no
leader changed. But that commit's tail was worse at 100,000 and at 30,000, and it met the gray mark at no rate
that we tried. So we ran the commit before shedding against `1a55f19`, alternately, for 10 s each:

| Worst write p99, ms | Before | After |
| --- | --- | --- |
| 30,000 a second | 158, 49, 74 | 72, 158, 277 |
| 80,000 a second | 254, 136, 114 | 142, 145, 219 |
| the referee's fleet/daily, shortened | 15, 14, 15 | 16, 15, 13 |

The ranges overlap, though the later commit's medians are worse in the first two rows. In all twelve of those runs
the worst group was in the one cell of five nodes that has a single node in zone b, through which all its traffic
between a and c must pass. Why that cell stalls for 50 to 240 ms was not known; [repairs.md](repairs.md) found it.

After a kill, only the dead node's eight groups changed leader. The write-heavy mix
missed 50 ms at every rate that we tried. We did not find out why; the one disk under 15 logs is a suspect.
The host was quiet during these runs.

## A hot city

`DURATION=15s bench/step-down.sh hot-city 8000` sends 100,000 requests a second to one of eight groups on five
nodes. All were served, on 7 cores, but **both marks were missed**. The hot group's p99 was 29 ms against 25.
The other groups' rose from 7 ms to between 20 and 26, where twice was allowed. At 50,000 a second the hot
group's p99 was still 27 ms. Groups on a node share its loop and its log, which is the likely cause.

## 600 processes

`DURATION=15s bench/step-down.sh full-layout RATE` runs 120 groups through loss, a cut and a crash.

| Requests a second | Failed | Worst write p99 | Leader changes | Cores: nodes + lab |
| --- | --- | --- | --- | --- |
| 2,000 | 0 | 38 ms | 1, for the crash | 16 + 6 |
| 5,000 | **29%** | failed | **85** | 19 + 5 |
| 10,000 | **22%** | failed | **16** | 19 + 5 |

**The aim of 40,000 a second for five minutes is missed by far**, and we did not run for five minutes. CPU stops it:
a lightly loaded node batches nothing and pays for every wake-up, so 2,000 requests a second already take 22
cores. The host was also contended, and kept our cores waiting for 314 core-seconds in these 119 s. Without the
proxy and the faults, the same layout served 5,000 a second for 5 s on 21 cores.

## Builds that were never committed

These figures cannot be tied to one commit, so they are not among the results.

**Peak throughput on the Xeon,** shortly before `3ce9bc4`, while tests ran on four of its cores. That is 2.59 times etcd at 79% reads, and 2.38 times
with only writes, which missed the aim of 2.5.

| Machine | Mix | Server | Operations a second | CPU µs for each | Write p99, ms |
| --- | --- | --- | --- | --- | --- |
| Xeon | 79% reads | Holdfast | 182,330 (180,673-202,976) | 60 (56-63) | 8.8 (7.9-8.9) |
| | | etcd 3.7 | 70,268 (69,129-73,226) | 229 (226-239) | 13.1 (12.8-13.8) |
| | only writes | Holdfast | 116,535 (115,683-121,991) | 109 (109-114) | 11.5 (11.2-12.0) |
| | | etcd 3.7 | 49,005 (47,505-49,700) | 363 (360-378) | 26.6 (26.6-27.3) |

**[Narrow lines on 60 machines](results-before-0.4.0/real-machines.md#narrow-lines-on-60-machines),** with builds between `fe333b2` and `ea20cd5`. Figures are the worst group and
zone's write p99 in ms, as the range over the twelve load machines.

| Condition | `94cc91b` | With the [congestion controller](../docs/design.md#congestion-control) | The same without copies |
| --- | --- | --- | --- |
| healthy | 98 to 169 | 50 to 172, over four runs | |
| 30% loss, and 600 Mbit/s on every line | **6% of requests failed**, 1 leader change | no failure or leader change; 105 to 360, over five runs | 127 to 165 |
| one line at 100 Mbit/s | 254 to 352 | 52 to 64; 376 to 498 before a fix to the choice of relays | |

Under loss the long waits were on the five machines that hold the hottest groups. These lines give each machine its own queue, so
the others saw none and kept their copies. Up to 0.02% of attempts got `TRYAGAIN`, and succeeded when retried.
