# The first seconds of a surge

2027-01-09. `hot-city` at 200,000 requests a second had a worst write p99 of 136 to 249 ms, and `full-rate` about 110, against aims of 25. [We had blamed](starved-turns.md#hot-city-at-200000) the clients that are at the leader until they fetch a new slot map.

- **That guess was wrong.** The largest cause was that the followers gave all their reads to the leader. They now keep them, which takes 40 to 70% off that tail.
- **`full-rate` is unchanged.** We found no large cause in the product. Huge pages would take about a quarter off its tail, and are not shipped.
- **Both aims are still missed.**

## Method

Three series ran on fresh virtual machines with 32 AMD EPYC cores, by [series.py](spikes/surges/series.py), with [these switches and counters](spikes/surges/switches.patch) on `d48c9b1a`. Compare only within a series. The hosts withheld 3 to 11% of the time of the first series' large loads, and 2% of the third's.
Runs took 8 s, of which the surge had the last 5.3. Figures are the worst write p99 in ms. Every verdict was `ok`, no request failed and no leader changed. The lab that ships is unchanged.

## Where the time went

These are thousands a second, in each eighth of a second from the start of one surge.

| | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 | Later |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Requests of the leader's own clients | 60 | 76 | 42 | 1 | 0 | 1 | 0 | 1 | 1 | 1 | 1 | 1 | 1 |
| Reads that one follower served | 54 | 49 | 15 | 0 | 0 | 0 | 0 | 0 | 0 | 0 | 32 | 54 | 53 |
| Requests that the leader served | 110 | 152 | 155 | 103 | 111 | 165 | 210 | 177 | 219 | 147 | 115 | 76 | 42 |
| The same, when followers keep their reads | 47 | 102 | 103 | 39 | 41 | 43 | 49 | 44 | 42 | 42 | 41 | 42 | 42 |

The leader's clients had left after 0.4 s, and its load then doubled. A surge makes every node late for a moment, and a follower that is late [gives its reads to the leader](follower-reads.md) for up to a second.
It does not if the leader is *strained*, which means that its answers take 10 ms more than two round trips. We suppose that the round trips grew with the same queues, and so hid the strain. We did not trace that.

**A follower with 15,000 reads a second now takes its leader to be strained without timing it.** Four such followers would add 60,000 requests a second to the leader. The price is that such a follower, if it is itself slow, holds a read for at least 20 ms more before it passes it on.
It also keeps its reads on a lossy or slow link. At 10,000 a second a test requires it to forward them there, which is why the bound is above that.

## What was tried

| `hot-city` at 200,000 | Worst | Outcome |
| --- | --- | --- |
| *First series:* no change | 368, 567 | |
| The lab fetches the slot map every 50 ms | 751 | So the late map is not the cause. |
| Go has six processors from the start | 352 | No clear gain. |
| 128 MB of ballast from the start | 401 | Likewise. |
| The table of open files is grown at the start | 352 | Likewise. |
| The last three together | 352, 456 | Likewise. |
| *Second series:* no change | 192, 316, 238 | |
| From 10,000 reads a second, the leader counts as strained | 200, 130 | Shipped, from 15,000. |
| The same, and a read may wait 250 ms at the follower | 133, 158, 302, 124 | No better. The rows below have it. |
| And six processors from the start | 209, 74 | Perhaps a gain, within the noise. |
| And 12 threads in the generator, not 9 | 192, 184 | The generator ran 5 to 12 ms late, not 25 to 53, and the tail stayed. |
| And huge pages | 130, 79 | See below. |

The third series alternated the change with its absence, at seeds 1 to 3.

| Load | Before | Now | Now, with huge pages |
| --- | --- | --- | --- |
| `hot-city` at 200,000 | 498, 244, 401 | 302, 148, 130 | 105, 94, 133 |
| Its attempts that had to be made again | 5573, 5430, 7579 | 0 | 0 |
| Its cost, in processor µs a request | 69, 66, 67 | 68, 67, 67 | 64, 63, 66 |
| At 100,000 | 17, 25, 22 | 27, 23, 23 | |
| At 100,000, with 30% loss from zone a to b | 27, 37, 25 | 27, 26, 40 | |

At 100,000 the p99 of all writes was 1 to 4 ms longer in each pair, so the change may cost a little there. Slow links were not measured at these rates.

What is left is the move itself. A zone's 6,700 connections are closed at the leader and opened at its follower, within a quarter of a second, and that follower's loop is 70% busy even without them. The steady p99 of a quarter second is 15 to 50 ms, and in one run it rose to 120 for the last 1.5 s.

## `full-rate`

Its worst quarter seconds are the first two, at 85 to 180 ms. Others stand out at 1.25 s and from 2.5 to 3.5, at 65 to 115 ms, in every run. The rest have 27 to 60, so **even a warm cluster misses the aim.**
In a trace of the busiest node, the later ones came with bursts of page faults and then a collection, as its heap grew from 8 to 120 MB. A profile of the first 0.7 s was flat.

| Variant | Worst | Without it | Cost | Without it |
| --- | --- | --- | --- | --- |
| Six processors from the start | 155 | 139 | 90 | 91 |
| 128 MB of ballast from the start, so fewer collections and more new pages | 219, 192 | 139, 139 | 87, 88 | 90, 91 |
| Huge pages for the first 600 MB of the heap | 82, 92 | 109, 136 | 91, 91 | 93, 94 |

So first touches of memory cost more of the tail than collections do, on these virtual machines. **Huge pages are still not shipped,** as [before](profiles.md). Go has no call that asks for them, and the patch relies on its reuse of a freed block.
They may also stall the loop while the kernel compacts memory, and keep a small node's memory from shrinking. We measured neither. These hosts give huge pages only on request. One that is set to `always` should get the gain by itself, which we did not try.

## Paused nodes

This staged [H70](bugs/H70-tails-on-crowded-hosts.md). The script stopped each node's process at random, for 5 to 100 ms at a time. Runs took 15 s, on eight cores each, four at a time, and the builds changed cores between seeds.
The first two loads had 20 nodes with one replica each, at 1,600 requests a second for each group, as on 600 nodes. The third had one group at 22,000, as the busiest there, and was of the build with the change above.

| Paused | `3f89889` | This build | No steering | No starved gaps | No gathering of packets |
| --- | --- | --- | --- | --- | --- |
| All, for 25% of the time | 151, 158, 158, 148, 155 | 196, 158, 169, 155, 145 | | 169, 169, 165 | 155, 161, 145 |
| Six for 60%, the others for 10% | 219, 205, 219 | 200, 205, 188 | 219, 223, 249 | 223, 196, 205, with no gathering either | |
| All five of a busy group, for 25% | 233, 316, 309, 249 | 196, 214, 254, 184 | | | |

The builds are level, or this one is ahead, and no suspect gains more than the noise by its absence. In the second load five or six nodes steered their clients away in each run.
In the first, one node did so once, though it was no worse than the others on average, and that run is the 196.

## The final build

`b119a3b9` and `3f89889` took turns on a fresh machine, in the new lab, at seeds 1 to 3. No run was repeated or dropped, and every verdict was `ok`. [The results](../docs/results.md#large-loads-on-one-machine) have the worst p99 and the cost.

```sh
journal/spikes/results-of-0.4.0/run.py SERVER SEED lab:hot-city:8 lab:hot-city:8:200000+ lab:full-rate:8+ lab:full-rate-gray:8+
```

| Load | Build | Write p50 | Write p99 | Failed | Generator late, p99 |
| --- | --- | --- | --- | --- | --- |
| `hot-city` | New | 8, 8, 9 | 17, 20, 24 | 0 | 1, 1, 2 |
| | Release | 9, 9, 9 | 27, 30, 33 | 0 | 1, 2, 2 |
| At 200,000 | New | 12, 14, 13 | 114, 161, 205 | 0 | 36, 52, 74 |
| | Release | 646, 605, 632 | 4839, 3349, 4343 | 7915, 293, 3157 | 4, 4, 5 |
| `full-rate` | New | 43, 29, 26 | 188, 112, 77 | 0 | 68, 16, 9 |
| | Release | 188, 133, 158 | 1159, 543, 674 | 0 | 344, 244, 352 |
| `full-rate-gray` | New | 40, 79, 69 | 384, 735, 487 | 0 | 38, 60, 57 |
| | Release | 487, 165, 200 | failed, 3349, 2420 | 24835, 1849, 693 | 271, 219, 209 |

At 100,000 the worst group and zone did worse than the release's in two pairs of three, though all writes together did better. We did not record which group that was. A quiet one has a few hundred writes from a zone, so a few slow ones set its p99.

**`full-rate-gray` was two to four times as slow as [`5f29af8a` had been](starved-turns.md#each-change-by-itself),** so those two builds then took turns. That machine's host withheld 14% of the time, and both builds mostly collapsed.
This shows no regression, and is too noisy to rule one out. It does show that the scenario still fails requests once processors are a little short.

| Build | Worst | Failed, of 1.52 million | Generator late, p99 |
| --- | --- | --- | --- |
| `5f29af8a` | failed, failed, 1439 | 77176, 60267, 0 | 238, 277, 114 |
| `b119a3b9` | failed, 555, failed | 34834, 0, 22020 | 254, 30, 184 |

`lab:full-layout:10` ran once with each build on that machine, and the generator was 5 s late. Of 400,000 requests `b119a3b9` failed 378,848, with 14 changes of leader, while the host withheld 17%. The release failed 364,021, while it withheld 10%.
The lab saw none of the release's leaders change, though it killed one, so the two counts may not be comparable. We did not trace the 14. Every verdict was `ok`.
