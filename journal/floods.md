# A flood slows only itself

2027-01-10. Beside a bulk load on disks of 125 MiB/s, other writes [waited for hundreds of milliseconds](slow-disks.md). A flood in short pipelines was not slowed at all, so Pebble stopped ([S101](bugs/S101-small-writes-outrun-the-store.md)).

## Where the others waited

| Queue | Cure |
| --- | --- |
| At their origin's gate, behind the load's writes | Each rank of writes has its own gate. |
| For the log, behind frames of megabytes. The old rate was unlimited until Pebble was far behind, so the load came in bursts. | A governor seeks the steady rate that keeps the store's load at 1. |
| For the disk, behind three compactions and a flush with a megabyte each on its way | They take turns, two at a time, with 256 KiB in each. |

The study of sizes had tried each alone on one node, and none sufficed: the others' p50 was 94, 203 and 128 ms, against 188 with none and 10 with all. They were not timed apart again here.

## What differs from its spikes

- **The governor starts only when the store is overloaded,** at the rate then in use, and stops once nobody wants its rate. The spike's began every load at 16 MiB/s, on any disk.
- **It runs in the core,** which knows what this node's own leaders have proposed. The store sees only what is applied, which with many groups is five times as much.
- **The log is part of the load.** Compactions take half a minute to fall behind, and the others would wait all that time. Frames that are both large and slow count at once. A disk that is only slow to sync does not.
  A first form did not ask that the log be busy too. By reading, it would have held a lone writer of 8 MiB values to the least rate.
- **Four ranks, and no flag.** A first form marked connections that wrote over 16 KiB/s. A flood from 3,000 connections stayed below that, and on a disk of 40 MiB/s it put the others 10 s behind and cost a leader.
  A lower mark would have queued an application's pooled connections behind every bulk load. So a write carries its connection's rate, in steps of sixteen times from 2 KiB/s, and a rank gets only what the lighter ones leave.
  The rank takes two bits of a request's flags, so it is sent only after `finalize`. Until then ranks go by pipelines and sizes alone.
- **Light writes wait only as a last resort,** when they alone outrun the rate that the store names as it nears a stop. That is [the patch that was held back](spikes/small-writes-keep-to-the-rate.patch), but other writes now give way first.

## Figures

`bench/flood` gave five replicas of one group new keys of 1,000 bytes for 100 s, which came to under 3 GB. Beside them 60 connections wrote 100 bytes, 500 times a second in all, each timed from when it was due.
Each cluster had ten EPYC cores. **The disks were a model,** [one queue of 125 MiB/s](spikes/modelled-disk.patch) for the log and the tables, with free reads. The old build ran once, and the new three times.

| Flood | Build | Others' p50, ms | p99 | Failed, of 50,000 | Thousands of keys a second | Elections |
| --- | --- | --- | --- | --- | --- | --- |
| 16 pipelines of 500 | Before | 84 | 1,769 | 0 | 31.6 | 0 |
| | After | 11, 11, 10 | 56, **273**, 43 | 0 | 27.4, 28.4, 26.6 | 0 |
| 200 pipelines of 16 | Before | 83 | 1,893 | 431 | 30.2 | 0 |
| | After | 12, 11, 11 | 59, 53, 56 | 0 | 28.2, 26.5, 26.0 | 0 |
| 3,000 connections | Before | 153 | 2,634 | 199 | 27.4 | 1 |
| | After | 18, 15, 14 | **612**, 83, 77 | **114, 33, 6** | 27.7, 27.8, 27.3 | 0 |

The aim was a p50 of 20 ms and a p99 of 100, with none failed. **Five runs of nine met it all.** The misses were not traced. A pipelined load loses 6 to 16% of its rate.

## What is left

- A follower's load does not reach its leader, so one whose disk is slower than the leader's can still stop.
- A flood of connections that each write under 2 KiB/s cannot be told from other clients, and neither can a new connection's first 8 KiB. All then wait together.
- [K79](bugs/K79-burst-on-the-leaders-disk.md) stays open. Its burst stalls a disk within a second, which is sooner than the governor acts.
- Real disks, many groups and a tree of 17 GB were not measured.
