# What the fixes of bugs cost together

2027-01-05. Current. Each [bug's file](bugs/README.md) has the cost of its own fix, in waits for an operator too. This page has what they cost together in speed.

`f3c4fdb` and `d3c37e9` took turns on an idle machine of 32 cores, three runs each, under the referee and with default flags. So the first reads under a lease, and the second
asks a majority. The first four workloads ran side by side, on eight cores each, and the two peaks ran alone with 512 clients. Each cell gives the best and the worst run.

| Workload | Figure | `f3c4fdb` | `d3c37e9` |
| --- | --- | --- | --- |
| `healthy` | Reads, p99 | 4.3 to 4.7 ms | **7.5 to 7.9 ms** |
| | Writes, p99 | 5.9 to 6.6 ms | 6.1 to 6.9 ms |
| | Processor time for 1,000 requests | 0.99 to 1.05 s | **1.14 to 1.19 s** |
| `kill-leader` | Writes during the fault, p99 | 197 to 242 ms | 224 to 230 ms |
| `hard/slow-lossy` | Reads during the fault, p99 | 318 to 319 ms | 319 to 320 ms |
| | Writes during the fault, p99 | 272 to 301 ms | 302 to 307 ms |
| `hard/too-narrow` | Requests that failed | 0.01 to 0.86% | **0.45 to 4.7%** |
| `peak/mixed` | Requests a second | 118,000 to 125,000 | 116,000 to 122,000 |
| `peak/writes` | Requests a second | 75,000 to 81,000 | 75,000 to 85,000 |

Every answer was right. No request failed outside `hard/too-narrow`, and the only change of leader was for the one that was killed. The loss on a line that is too narrow
seems to come from quorum reads, which send more: in one run with `--lease-reads` it was 0.1% ([Q1](bugs/Q1-paused-leader-stale-read.md)).

`hard/slow-lossy` was also run on fewer cores. On two or three it collapses, with `f3c4fdb` and with `ebed17e` alike. On four or six, the writes of `ebed17e` took 0.9 to 3.3 s at p99 in four runs of six,
against 0.3 s for `f3c4fdb`, and one run failed 0.02% of its requests. So quorum reads cost more where processors are short.

To measure one row again, build `bench/referee` and run `referee --bin PROGRAM` on that scenario, with `--direct --closed 512` for a peak.

## The fixes of `9e828116`

2027-01-09. `9e828116` and `cb9601fa` took turns in the same way, three runs each. The second also has the speed work of `e5802c59`, so the fixes' own share is not known.

| Workload | Figure | `9e828116` | `cb9601fa` |
| --- | --- | --- | --- |
| `healthy` | Writes, p99 | 5.2 to 5.5 ms | 5.3 to 5.5 ms |
| | Processor time for 1,000 requests | 0.75 to 0.80 s | 0.78 to 0.80 s |
| `lossy` | Writes during the fault, p99 | 5.8 to 6.1 ms | 5.9 to 6.1 ms |
| `kill-leader` | Writes during the fault, p99 | 5.2 to 5.4 ms | 5.2 to 5.6 ms |
| `peak/mixed` | Requests a second | 114,000 to 128,000 | 125,000 to 134,000 |
| `peak/writes` | Requests a second | 74,000 to 81,000 | 77,000 to 80,000 |

Every answer was right, and no request failed. These workloads have no scripts, waits or imports, where the costs are. Those were timed on a busy machine, and are in the bugs' files:
an import takes 2.3 times as long, a Lua loop 12 to 28% longer, and a script can hold its group for 200 ms and not 50. A line that is too narrow gives about 30% more `TRYAGAIN`.

The largest costs are waits. A census waits for every node (K9b), and an emptied node is not ready until every group's leader has answered it (C200).

Later that day `9e828116` and `e7ae0084` took turns at `peak/mixed`, on a machine that other tenants disturbed. They served 98,000 to 108,000 and 106,000 to 120,000 requests a second, and every answer was right.
That workload has no messages. The cost of the further notes of `WATCH` (X14) has not been measured.

### Messages and lives

`9e828116` and `a09de9ac` took turns on an idle machine, three runs each. `redis-benchmark` called one node of `holdfast-lab up`, with one subscriber, which heard all 51,000 messages in every run. The replies were not checked.

| Command | Clients | Figure | `9e828116` | `a09de9ac` |
| --- | --- | --- | --- | --- |
| `PUBLISH` | 1 | Median | 2.8 ms | **3.4 to 3.5 ms** |
| | 64 | Requests a second | 15,900 to 16,400 | **12,700 to 13,200** |
| | 64 | p99 | 5.4 to 5.6 ms | **7.0 to 7.6 ms** |
| `SET` with `PX` | 1 | Median | 4.0 to 4.1 ms | 3.9 to 4.2 ms |
| | 64 | Requests a second | 9,000 to 9,600 | 9,500 to 9,900 |

So to log and sync each message (X12) costs about a fifth of their rate. The fixes of the clocks cost a write with a life nothing that shows.

### After the last fixes

`9e828116` and `30e2d370` took turns on 32 cores, three runs each. Other tenants delayed the first more than the second. The script counts and publishes, and `redis-benchmark` called it at one node of `holdfast-lab up`.
In every run the referee found every answer right, the counter reached 20,500, and the subscriber heard as many messages.

| Workload | Figure | `9e828116` | `30e2d370` |
| --- | --- | --- | --- |
| `peak/mixed` | Requests a second | 101,000 to 115,000 | 110,000 to 121,000 |
| | Memory | 350 to 373 MiB | **402 to 409 MiB** |
| A script that publishes, 1 client | Median | 4.0 to 4.1 ms | **4.2 to 4.3 ms** |
| The same, 64 clients | Requests a second | 9,000 to 9,500 | **7,200 to 8,000** |
| | p99 | 9.5 to 10.9 ms | **11.9 to 15.8 ms** |

Such a script then paid for a logged message and for a notice of it (X12). The extra memory was not traced. Scouts halve the pace of some moves ([S504](bugs/S504-a-move-aborts-on-a-very-slow-disk.md)).

### Scripts that publish, at level 6

The outbox has replaced the notices. The same script ran on five nodes with three groups, which shared three cores of a very busy machine with 64 clients and a subscriber. The builds took turns, three runs each, and the subscriber heard every message.

| Keys | 0.4.0, scripts a second | `548d6499` | With unsubscriptions that ask the outboxes |
| --- | --- | --- | --- |
| One | 5,863, 6,022 and 6,519 | 6,527, 7,466 and 7,222 | 6,318, 9,146 and 7,371 |
| 1,000 | 6,447, 5,368 and 6,022 | 6,110, 6,787 and 7,671 | 6,011, 7,138 and 7,417 |

To win back the fifth takes a gain of about 22%. The last two columns run the same code for this load. Their medians are 21% above 0.4.0's with one key, and 16% with many, but single rounds range from 7% below to 52% above.
Five more rounds gave medians of 5,963 against 6,709 with one key, and 6,062 against 6,349 with many, and the nodes' processor time for a script fell from 405 to 332 µs, and from 408 to 395.
So **about half of the fifth is back, and no more is shown.** A script that publishes nothing took 196 µs. The rest was not profiled, and nothing was measured on quiet cores.
