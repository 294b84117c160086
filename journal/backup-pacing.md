# How a backup gives way to requests

2027-01-05. Current.

## The problem

[congestion.md](../docs/design.md#congestion-control) said that backups give way at a queue of 3 ms. A model that read `a71f69c` found that they are plain HTTP, which the links'
controller never sees. No test had taken a backup beside a full line. TCP fills the line's buffer, and every request then waits behind it.

## Options

| Option | Verdict |
| --- | --- |
| Send backups over the links, as snapshots go | The operator's tool would need the cluster's key and a node's identity. Not built. |
| A fixed rate, set by the operator | It is too much for a narrow line and too little for a wide one, and knows nothing of the load. Not built. |
| A TCP controller that yields, chosen for the socket | It depends on a kernel module, and does nothing for the disk. Not built. |
| **The serving node paces the stream by what it already measures** | Chosen. It changes no format, and works with an old tool. |

Every 50 ms the node reads its links' queues and its log's sync times (`node/backuppacer.go`). A link reports only the peak of the last two seconds.
So a *new* peak cuts the rate, and an old one only keeps it from growing. Cutting at every look would take the rate to its floor after each brief queue.

## Figures

Three nodes, their clients and the backup shared one loopback device in a network namespace, limited by `tc tbf` to 50 Mbit/s with 100 ms of buffer. The
data was 136 MB, and the load 1,000 requests a second, during the backup's first 10 s. Each row is one run, on three cores.

| | Requests' median | p99 | The backup took |
| --- | --- | --- | --- |
| No backup, two runs | 0.5 and 0.6 ms | 1.9 and 2.2 ms | |
| `a71f69c` | 26.7 ms | 102 ms | 26 s |
| Paced | 0.6 ms | 23.5 ms | 56 s |

With no limit on the line and 10,000 requests a second, 143 MB took 18 s. Each of the three nodes began again at the first rate.

In `TestABackupGivesWayToRequests`, 0.7 MB leaves in the 5 s for which the lines are full, or the disk slow. With either signal removed, its case
fails, and all 16 MB leave.

## A wrong guess

**Halve the rate, as TCP does.** With two seconds of rest after each cut, the backup then got 48% of what was spare in the test's model of a line. A cut to 60% gets over half.

## Limits

- The rate finds the limit by passing it, so requests meet a short queue every few seconds. That is the p99 above.
- [A line that stays full](bugs/X34-backup-crawls-for-another-queue.md), on any one of a node's links, holds its backups at 128 KiB/s, even if they take another line. A group of 17 GB would then take a day and a half.
- Only the response to a slow disk was tested on real processes. A disk that the backup's own reads slow down was tested on a model, since reads from the lab's disks are free.
