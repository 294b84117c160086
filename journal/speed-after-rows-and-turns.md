# Speed after rows and turns

2027-01-08. `3f89889` is the release. `bcfb09c` adds [rows](rows.md), [two threads for the loop](turns.md), a [watcher](notices-of-death.md), the [catalog](catalog.md) and the rest of level 4.
*Dozing* is `2917e6c`, a slightly later commit, in which an idle loop waits in Go's poller. That change was kept.

- **No aim that we measured is met.** One group's peak rate has not moved. A request there costs 0.95 of what it did, and 0.87 with only writes.
- **The whole load is no better, and through loss and a cut it is worse.** It costs 3% more, and up to 0.43% of requests failed, against 0.04%.
- **600 processes on one machine are clearly worse.** Idle, they cost 1.85 times as much, or 1.51 with dozing. `full-layout` gave no report within our limit of 105 s.
- Every run that gave a report had its answers checked, and each verdict below is `ok`.

## Method

Each of four series had a fresh virtual machine with 32 cores of an AMD EPYC, shared by the nodes and the load. The builds took turns, the release first, three times, with default settings, fresh data and no warm-up.
The newer lab and referee drove both. Cells list every run in order, and ratios are of medians. Compare only within a series. *Cost* is the nodes' processor µs a request, and *worst* is the write p99 of the worst group and zone, in ms.
The host withheld at most 2% of a run's processor time. The series took about 18 core-hours.

```sh
go build -o bin/ ./cmd/holdfast ./cmd/holdfast-lab && go -C bench/referee build -o "$PWD/bin/" ./cmd/referee
SEED=1 journal/spikes/speed-after-rows-and-turns/measure.py BINARY idle:600 full-layout:10 \
    mixed writes full-rate:8 full-rate-gray:8 hot-city:8 mixed+ full-rate:11+
```

**The loads were short:** 8 s, also for the referee, 6 s for the quiet group, and 10 s for `full-layout`. So the opening of connections weighs more than in a whole scenario, and compactions less.

## Under load

The first three loads are the referee's, with `--direct`; the peaks keep 512 requests in flight. The others are the lab's.

| Load | Figure | `3f89889` | Dozing | Ratio | Aim |
| --- | --- | --- | --- | --- | --- |
| Peak, 79% reads | Thousands a second | 108.6, 113.5, 117.8 | 112.7, 112.3, 113.8 | 0.99 | 2 times |
| | Cost | 103, 101, 97 | 95, 96, 96 | 0.95 | 0.43 times |
| | Write p99 | 11.9, 11.4, 11.0 | 9.8, 10.7, 9.8 | 0.86 | |
| Peak, only writes | Thousands a second | 69.4, 74.8, 77.7 | 75.1, 79.5, 77.5 | 1.04, within the noise | 1.6 times |
| | Cost | 186, 170, 163 | 150, 143, 148 | 0.87 | 0.57 times |
| | Write p99 | 20.8, 17.0, 16.9 | 13.4, 13.0, 13.6 | 0.79 | |
| Quiet, 1,600 a second | Cost | 1208, 1315, 1168 | 1115, 1109, 1060 | 0.92 | 0.5 times |
| | Write p99 | 2.5, 2.7, 2.4 | 2.6, 2.7, 2.9 | 1.05 | no worse |
| `full-rate` | Worst | 893, 605, 344 | 579, 719, 605 | 1.00 | 25 |
| | Write p50 | 88, 81, 55 | 100, 127, 109 | **1.35** | |
| | Failed | 0, 0, 0 | 0, 0, 0 | | 0 |
| | Cost | 106, 106, 106 | 108, 109, 109 | 1.03 | 50 |
| `full-rate-gray` | Worst | 5054, 3982, 1603 | **failed in all three** | | 40 |
| | Write p99 | 2527, 1674, 674 | 4069, 2420, 3573 | **2.1** | |
| | Failed, of 1.52 million | 618, 53, 0 | **6495, 900, 3810** | | 0 |
| | Cost | 103, 104, 104 | 107, 107, 107 | 1.02 | 50 |
| `hot-city`, at 100,000 | The hot group's p99 | 37, 33, 33 | 37, 33, 33 | 1.02 | 25, at 200,000 |
| | Worst | 35, 37, 30 | 32, 30, 30 | 0.86, within the noise | |
| | Cost | 127, 128, 128 | 135, 132, 131 | 1.03 | |

No other request failed, and no leader changed. Both `full-rate` loads saturate this machine: the generator ran 117 to 509 ms late at p99, and the waits include that. There a little more cost makes a much longer queue,
which may be all that is wrong in `full-rate-gray`. We did not show that. The quiet group's 0.92 is far from the 0.71 of [turns](turns.md), which had another generator and no dozing. We do not know which of the two matters.

## 600 processes

These have 120 groups and no proxy. The idle sample began 4 s after the cluster was ready and lasted 4 s, and the load lasted 6 s. In the second series each was 3 s. So the sample may hold some work of starting.

| Figure | `3f89889` | `bcfb09c` | Ratio | `3f89889` | Dozing | Ratio |
| --- | --- | --- | --- | --- | --- | --- |
| Seconds to form | 21, 19, 20 | 36, 33, 37 | **1.81** | 21, 21, 22 | 29, 29, 28 | **1.36** |
| Idle cores | 13.4, 12.6, 12.3 | 23.6, 23.3, 22.9 | **1.85** | 13.9, 14.2, 14.5 | 23.4, 21.5, 20.7 | **1.51** |
| The busiest node's millicores | 29, 27, 27 | 68, 70, 66 | 2.5 | 29, 29, 33 | 106, 96, 106 | 3.7 |
| Idle packets, thousands a second | 81, 80, 81 | 92, 93, 92 | 1.15 | 82, 81, 81 | 118, 106, 105 | 1.29 |
| Memory (PSS) with watchers, GiB | 9.2, 9.0, 9.2 | 13.5, 13.3, 13.4 | 1.46 | 9.1, 9.2, 9.2 | 12.1, 11.9, 12.3 | 1.32 |
| Threads with watchers, thousands | 5.2, 5.3, 5.2 | 10.4, 10.5, 10.4 | 1.99 | 5.2, 5.2, 5.3 | 10.0, 10.0, 10.0 | 1.92 |
| `status`, s | 0.41, 0.33, 0.29 | 0.48, 0.39, 0.37 | 1.2 | 0.44, 0.33, 0.32 | 0.48, 0.35, 0.38 | 1.2 |
| `doctor`, s | 2.3, 2.2, 2.2 | 1.8, 1.7, 1.7 | 0.76 | | | |
| Worst, at 5,000 a second | 802, 290, 316 | 3732, 1535, 487 | **4.9** | 376, 437, 419 | 2267, 953, 592 | **2.3** |

No request failed, and `doctor` found nothing. **One leader changed with no fault,** in the first run with dozing. The watchers hold 1.7 GiB and 3,000 threads in all, and take next to no processor time.

`full-layout` adds the proxy, faults and 40,000 requests a second. The release formed in 69, 51 and 54 s, failed 95, 94 and 94% of requests, and changed 129, 3 and 3 leaders. **`bcfb09c` had printed nothing but the scenario's title
when we stopped it at 105 s, all three times,** so it seems not to have formed. Dozing was not tried there.

**A wrong guess** was that an ordinary system call in `link.Bell` would bring the idle cost back down. At 100 nodes the release took 1.94, 1.87 and 1.82 cores, `bcfb09c` 2.51, 2.49 and 2.59, and the ordinary call 7.29, 8.18 and 7.34.
So with cores to spare the rise is 1.34 times, and the rest comes with crowding or with the cluster's size. In one profile of those 100, turns took 56%, the bell's wait 21%, futexes 12% and sending signals 5%.

## Where the time goes now

One profile each, with dozing: `perf` at 299 Hz for 4 s, over all nodes and their time in the kernel. A stack counts for the first part in the script's list that matches it. Figures are percentages.

| Part | One group at its peak, 79% reads (105 µs while sampled) | `full-rate` (109 µs) |
| --- | --- | --- |
| Waking and scheduling | 29.9 | 13.6 |
| Clients' TCP, in the kernel | 13.8 | 16.4 |
| Gateway | 10.9 | 11.6 |
| Allocation, collection and page faults | 7.2 | 13.6 |
| Applying | 6.1 | 9.1 |
| Pebble's flushes and compactions | 6.5 | 3.4 |
| The rest of Pebble and storage | 3.7 | 4.9 |
| The log, in the kernel | 5.2 | 2.8 |
| UDP and the link | 9.3 | 8.6 |
| Core, node, guard, replica and Raft | 6.4 | 14.9 |

The one group's busiest node took 3.2 cores, of which its loop took **0.85**, so that loop is probably what bounds the rate. In `full-rate` the five busiest nodes' loops took 0.40 to 0.44 each, and the machine is the bound.

Waking, TCP and the gateway are 55% and 42%, so a poller for clients' sockets should come next. Then take reads off a hot leader's loop, and cut allocation. Storage is no longer the place to look for these loads.
Before any of that, profile the busiest of 600 idle nodes: we suspect the catalog's voters, but did not look.

Not measured: etcd (the peaks' aims are converted from its earlier ratios to the release), `hot-city` at 200,000, a quiet group's packets, pipelines, `MULTI`, TLS, large values, real machines, and the first table without dozing.
