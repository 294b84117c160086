# New keys on a slow disk

## The question for separate machines

With disks limited to 125 MiB/s, a group that [stored new keys](real-size.md) changed its leader twice in two minutes. What did those leaders wait for: the log's sync, Pebble, or a read?
The lab's slow disk has no page cache, no journal and no cost for reads, so it cannot say. The smallest cluster that can is three servers with limited disks, and a loader.
The second question is whether the remedy lasts through a long load, and what each of its parts gains. That takes three such clusters, side by side.

## Method

A temporary patch logged every flush, compaction and write stall of Pebble's, every sync or read of over 100 ms, and which wait the guard had counted as a stall. It also had a switch for each change.
A *loader* is `holdfast-lab load --stock 900000 --cities 20` with values of 1,000 bytes, which keeps 2 MB in flight. The servers had four or eight cores, and ext4 without a journal.
**They were meant to be held to 4 GiB, but the limit never took effect,** so they had 16 or 32 GiB. A smaller node has less room for changed rows while Pebble stands still. That was not measured.
All of this took 54 core-hours.

## What the leaders waited for

**One loader did not show it.** It took a group from 8 to 16 GB at about 15,000 keys a second, and no wait passed 210 ms. But Pebble's top level climbed to 85 sublevels, of the 100 at which it stops all writes, and one compaction took 41 s.

**Four loaders showed it twice in 47 s,** at 17 GB and about 20 sublevels, as in the first report. That report's run was not traced, so it is only likely to have had this cause.
A flush shares the disk with the log and three compactions, and got about 25 MB/s. The log took writes faster than that. Pebble stopped all writes for up to 3.3 s at a time, and the state machine waited in one call, while no write waited for the log for over 600 ms.
That is [S100](bugs/S100-bulk-load-stops-pebble.md). At one such stop, the four write buffers of 64 MiB held 65 MiB in all. The store asks for a flush to cut the log and to renew its filters, and each request closes a buffer however little it holds.

**Long loads showed a worse fault.** Once a follower fell behind, the other two nodes' logs stood still for about 10 s at a time. They had 1.3 GB of archive in the page cache, which Linux then wrote all at once.
That is [S102](bugs/S102-archive-reaches-the-disk-in-bursts.md). It needs no overload, only writes while a member is away.

### Wrong guesses

- **That compactions starve the log's syncs.** Even at 50 MiB/s, no write waited for over 370 ms.
- **That the system's read-ahead of 8 MiB did.** A node with 128 KiB had fewer slow reads, but the same waits for the log, even when the page caches were emptied.
- **That the stalls of 10 s were the hosts'.** The variants were then moved to other machines, and the stalls moved with them.

## Who waits

| Option | Verdict |
| --- | --- |
| Do not count a wait for Pebble as a stall | Not built. The leader would stay, and its group would still stand still for seconds. |
| Compactions give way to flushes | Not built. The top level would fill sooner, and a stop there lasts as long as a compaction. |
| Delay the log's syncs | Not built. The leader's log would often be slower than its followers', which is [K79](bugs/K79-burst-on-the-leaders-disk.md). |
| The state machine rests | Not built. Reads would wait behind it, and be shed. |
| **Bulk writes wait in the leader's slow queue** | Chosen. They already wait there for a slow follower, and other requests pass them. |

The store gives no rate until a quarter of a write buffer has been applied behind a running flush, or the top level has 32 sublevels. The rate then falls from 64 MiB/s, with the cube of the room that is left. The constants were reasoned, and no others were tried.

## Figures

Four loaders filled an empty group for 420 s, on disks of 125 MiB/s. Beside them, 60 connections sent 1,000 checked requests a second. Every history was linearizable. The variants took turns on the three clusters.

| | Leader changes | Longest time with no write, s | Checked requests that failed | Millions of keys stored |
| --- | --- | --- | --- | --- |
| Before | 8, 6, 7 | 15.9, 12.8, 12.9 | 31%, 31%, 36% | 7.8, 6.8 (in 387 s), 7.6 |
| Only: no flush is asked for during another | 5, 6 | 11.8, 64 | 30%, 32% | 7.7, 5.5 (in 268 s) |
| That, and the archive is written out | 0 | 38 | 21% | 7.5 |
| That, and the rate: **what was kept** | 0, 0, 0 | 0.7, 1.4, 0.6 | 1.1%, 3.6%, 7.8% | 8.6, 7.8, 8.3 |
| The first change, and a first form of the rate | 0, 0 | 2.0, 0.3 | 0.06%, 4.0% | 8.9, 8.0 |

- **The first change gains nothing that shows by itself.** Pebble stopped 10 and 42 times on the three nodes, against 48, 26 and 21. It stays because without it the buffers can run out before the rate begins to fall.
- In the run with the gap of 64 s, the leader's machine fell silent for a minute, and showed much stolen time. A follower was being rebuilt just then, so the group had no majority with data.
- The third row lost one of its machines during the run, for a reason that was not recorded. Only its count of leader changes means much.
- The first form of the rate counted all that was written without a limit as a debt. That probably caused the one pause of 10 s in its bulk load. A second reading of the code found it.
- **The checked requests are still slow.** Their writes' median was 155 to 618 ms, against 2.1 to 2.9 s before. Nearly all that failed had found none of the 60 connections free. The disk is full of compactions, and a write often waits 100 to 200 ms for the log.
- **Pebble still stops,** 9 to 13 times a run, mostly on followers, whose rates no leader hears. A follower's state machine waited for up to 3.4 s, and no leader's for over 100 ms. A batch of over half a buffer closes the buffer too. More buffers were not tried.

The archive's change was also timed by itself, with one follower stopped and one loader for 78 s.

| | Most dirty pages | Longest wait for the log | Millions of keys stored |
| --- | --- | --- | --- |
| Without it | 1,334, 1,328, 1,748 MiB | 10.7, 10.7, 0.4 s; the third had twice the memory, and its pages had not yet been written | 1.61, 1.51, 1.86 |
| With it | 4, 6, 5 MiB | 0.35, 0.15, 0.25 s | 1.56 in each |

**On disks with no limit,** one loader stored 2.65, 2.51 and 2.68 million keys in 45 s with the three changes, and 2.42, 2.76 and 2.83 million without them, in turns. The median is 4% lower, which is inside the old range.

## What is left

Small writes outside bulk loads do not wait ([S101](bugs/S101-small-writes-outrun-the-store.md)). Nodes with many groups were not measured. Each node limits only what its own leaders propose, so five together settle nearer to Pebble's limits than one does.
Once, 11 s after a start with an empty page cache and before any change, a leader was silent for 400 ms and was replaced. It may have waited for a page of its own program. That was not traced.
