# Cold data at two sizes: only the small one was measured

Later runs, at 5.4 and 17 GB, are in [real size](real-size.md).

## Method

`bench/cold.sh` ran one group of three replicas, with values of 1,000 bytes and caches sized for a memory of a quarter of a replica. Files were in memory, so syncs were free. Reads that missed the lab's page cache took 1 ms.
Experiments ran side by side on 32 cores, each with five or six for its nodes and load, or eight for a peak. Ranges cover three runs unless stated. Every history was linearizable.

## Figures

| | Aim | 0.54 GB | 5.4 GB |
| --- | --- | --- | --- |
| Peak with half the requests cold, a second | 20,000 | 20,900 to 21,200 | 28,000 (an earlier build, 32 cores, one run) |
| Hot reads' p99 with a tenth cold | 1.5 times the usual | 4.2 to 5.0 ms, against 3.8 to 4.0 | not measured |
| Peak of new keys, a second | 20,000 | **13,900 to 14,300**; 18,000 in one run on 16 cores | not measured |
| All replicas level after a power cut | 10 s | 1.3 to 1.4 s | not measured |
| A follower level after 15 s away, under 2,000 writes a second | it catches up | 1.4 to 2.5 s in five runs; **not within 14 s in one** | not measured |
| Hot reads' p99 while cold keys are deleted, 100 to a `DEL` | twice the usual | **35 to 43 ms**, against 4.3 to 4.7 | not measured |
| The same while cold keys expire † | twice the usual | **32 ms**, against 1.6 | not measured |
| Backup under load; verify; restore † | 2.2 GB/s over all groups | 12.7 s (43 MB/s); 0.5 s; 2.0 s (270 MB/s) | not measured |

† One run, with one replica and its load on two cores of a busy machine.

## What limits each

- **Cold requests.** 128 fetches of 1 ms would allow 128,000 a second. The nodes used 6.6 of the eight cores that they shared with the load.
- **New keys: processors, not reads.** The nodes used 7.1 of eight cores, or 170 µs for each key on each replica. One run with no read delay gave the same 14,100. Twice the cores gave only 18,000, with 12.5 busy. It was not profiled.
- **Restarts.** The floor is an election. The slowest seen took 7.4 s, on two busy cores, after a kill that followed 150,000 writes. `doctor` names a node that is applying its log, with the entries left, its rate and an estimate.
- **The follower** does fetch its backlog side by side. One cause of its slowness was [blocking reads](blocking-reads.md). The failure that is left is [S61](bugs/S61-rehearsals-outrun-the-caches.md).
- **Deletions.** Each `DEL` took about 19 ms, against a floor of a commit and two reads, and hot reads wait behind it. The leader could fetch before it proposes, or reads could overtake entries that do not touch their keys. The first was [built later](cold-writes.md).
- **Expiry** freed 2,500 keys a second. An [earlier run](cold-reads.md#figures) on more cores gave 14.3 against 12.8 ms, so the factor of two is not shown.
- **Backup.** Its pacer needs about 6 s to reach 100 MB/s, so this size says little of its top speed.

All that can be said of 2 TB is extrapolated from that one small run: a minute to restore 17 GB, and about 50 streams for a backup in 15 minutes.

## What failed

The larger stocks were stored side by side, each under a time limit that was guessed from one earlier run on 32 cores. 5.4 GB was not ready in 300 s on 12 cores, nor 17 GB in 630 s on 20.
Every experiment then began to store its own, and timed out too. How far they had got was not recorded, so a stall is not ruled out.
Five replicas of 17 GB would not have fitted the disk's 79 GB, so three were tried, in memory. All the runs took about 23 core-hours, of which that one took 19.

Next time, run `bench/cold.sh LAB 10 stock` alone and with no limit, and then size 32. Later runs share those disks. The lab's images have been used only at size 1.
