# A replica of 17 GB

## The question for separate machines

Three replicas of 17 GB, with a backup and a restore beside them, do not fit the disk of the one machine, and the lab only plays a limit on memory.
Does a group store 17 GB without a stall, and then serve cold and new keys, restart, catch up and give a backup, when each node has a disk of its own and the kernel holds it to a quarter of its data?
The smallest cluster that answers it is three servers and a loader.

## Method

Each machine had eight cores. The nodes were built without cgo, as releases are, and ran in a control group that held them to 4 GiB, page cache included. `holdfast-lab load --name big --stock 864000 --cities 20` stored 17.28 million values
of 1,000 bytes. The stopped disks were then kept, and put back before each experiment, which ran `load --stocked` with the workloads of `bench/cold.sh`. The disks read in 60 µs, so for the figures in docs/results.md the nodes
were the lab's, which add 1 ms. The hosts were crowded: time stolen was 10% of the leader's busy time during the second storing, and 75% during the backup, whose hot reads had a p99 of 55 ms against the usual 15.

## Storing does not stall

| Keys a second, in thousands | At first | 2.5 GB | 5 GB | 10 GB | 17 GB | In all | A follower's processor time |
| --- | --- | --- | --- | --- | --- | --- | --- |
| With [the copy of the filters](absent-keys.md) | 58 | 47 | 44 | 40 | 34 | 437 s | 1,670 and 1,693 s |
| Also with large writes and larger tables | 68 | 53 | 48 | 44 | 36 | 397 s | 1,422 and 1,462 s |

These are one run each. No follower needed a snapshot, and in the first the top level never showed over 21 sublevels, of the 100 at which Pebble stalls. The rate falls because each byte is written more often: 5 times at 1.7 GB, 7 at 4.5 and 10 at 17.
The old build, on two busy cores, fell from 44,000 to 12,000 in its first 2.4 GB, with 44% of its time in lookups of absent keys, and never stood still. So the [earlier time-outs](two-sizes.md#what-failed) were probably just too short. They were not repeated.

- **Pebble writes 4 KiB at a time.** `dd` took four times as long that way as with 256 KiB. Tables now go to the system 64 KiB at a time. Pebble leaks a file whose last sync fails, which a compaction on a full disk now can, so the store closes it.
- **17 GB made 2,000 to 2,200 tables, and only 1,800 may be open.** Three or four lookups in 100 had to open one. Deep tables now grow to 51 MiB, and there were about 920. A node with over about 60 GB will still pass the limit.
- **With disks limited to 125 MiB/s,** 12,000 to 14,000 keys a second were stored for 110 s, with up to 19 sublevels. Then two leaders in turn found their disks stalled for 1 s and handed over, and the rate was 5,000 to 6,000 for the last 10 s. That was [traced later](slow-disks.md).

With 256 requests in flight, new and hot keys both peaked at about 18,000 a second, so the round trips were the limit. With 1,024 and no delay of reads, new keys reached 34,200.

## Memory

With 17 GB in 4 GiB, the largest node was resident in 1,361 MiB. With 1.7 GB in 410 MiB it reached 399 MiB while storing, which left no page cache. The log's 64 MiB did not shrink with the machine, and the collector's share is only set once a second.
The log now shrinks, and Go has a limit at seven eighths of the memory, less the program's text. The two were measured together: 328 MiB.

**A wrong guess:** that the log should shrink in proportion, to 102 MiB. A leader in 410 MiB that sent a snapshot under 8,000 writes a second was not killed, but collected ten times as often as its follower, and served 4,000 a second.
That load had not finished reading back when its time ran out, so it has no verdict. The question for a second, short use of separate machines was what fills that leader's heap, and whether a node of 1 GiB does the same.

A snapshot lets the log grow to its bound. The live heap was then 270 MiB, of which 120 were entries and 95 Pebble's, against a limit of 311 that also covers stacks and fragmentation. The bound now shrinks with the square of the memory. One run each:

| A follower is wiped, and rebuilt under load for 40 s | The log | Collections | Served a second, at the end | Largest node |
| --- | --- | --- | --- | --- |
| 410 MiB, 8,000 writes a second | 102 MiB | 974 | 5,200, and 5,476 had failed | 342 MiB |
| The same, on a later build with the smaller bound | 41 MiB | 217 | all; the follower was rebuilt, and the history linearizable | 322 MiB |
| 1 GiB, 12,000 writes a second, with the same 1.7 GB | 256 MiB | 126 | all | 801 MiB |

The first and last loads were ended without a check of their histories. The gateway's buffers, the links' queues and the backlog of entries still do not shrink, and a flood of connections was not tried.
Both uses of separate machines took about 37 core-hours.

## Backups

| One stream | MB/s |
| --- | --- |
| From 17 GB to `curl` on the same machine, with the real disk | 203; the sender's one goroutine is the limit |
| To `curl` on another machine | 71 |
| With reads of 1 ms, on one machine | 91 to 94 |

2 TB in 15 minutes is 19 MB/s from each of 120 groups, so one stream is fast enough, and reading a snapshot on several goroutines was not built. The machine that collects them is the limit. It read each file again to check it, which at that size
is 2.2 GB/s more from its disks. It now checks the stream as it writes it. That gain was not measured, since the test's files were in memory.

**A quicker start for the pacer was written and taken out.** It would save 5 s of a backup that takes minutes, and would overshoot a narrow line by more. The earlier 43 MB/s was that start, and no top speed.

### The command's own limit

Twelve nodes gave one command 1.1 GB/s, which was all that they had. What stops it when 32 nodes send at once? That needs 32 idle cores and 40 GB of memory, so one borrowed machine is enough.

Each of 32 nodes had one group of 330 to 460 MB, with no other replica and no load. They ran `holdfast serve` on cores of their own, and `taskset` gave the command the rest. Data and backups were in memory, and travelled over loopback without TLS.
The host was crowded. The first backup of each series is left out, since it includes the pacers' start: those took 16.2 and 12.6 s.

| The command's cores | Seconds for 12.8 GB | GB/s | Its processor time, s |
| --- | --- | --- | --- |
| 1 | 28.1, 32.0, 30.8 | 0.40 to 0.46 | 28 to 32 |
| 2 | 17.0, 18.0, 17.2 | 0.71 to 0.75 | 30 to 33 |
| 4 | 10.0, 9.3, 11.4 | 1.1 to 1.4 | 31 to 35 |
| 8 | 7.1, 6.0, 5.1, 6.5 | 1.8 to 2.5 | 29 to 35 |
| 12, in a second series | 5.2, 4.4, 4.1, 5.7 | 2.3 to 3.1 | 28 to 33 |

**The limit is processors, at 2.2 to 2.8 ns a byte.** That cost does not grow with their number, so no lock is in the way. Of it, 0.9 ns is the program's, and the rest the kernel's, for the socket and the file.
In a profile of one stream, SHA-256 took 0.8 ns a byte with the processor's own instructions, and the manifest's format requires it. So nothing was changed. Direct writes might save part of the kernel's share, and were not tried.

Separate machines were not borrowed for this. Those at hand have eight cores at most, which their network also uses, and gave one stream 71 MB/s. They would have measured that network.

## What failed

A script ran the experiments at 1.7 GB by the clock, on each machine by itself. The loader fell 92 s behind, so the servers saved empty disks, and then put them back in the middle of its loads. Four of those histories were wrong and one undecided, as they should be.
None is used. Storing, new keys, half-cold requests and the rebuild were run again in step.
