# Real machines

*This was a page of the manual until 0.4.0, and is kept as it stood. [Results](../../docs/results.md) has the current figures.*

Holdfast on separate virtual machines: power cuts, a replica of real size, and three zones. Syncs,
encryption and request IDs were on, and every load's history was [checked](../../cmd/holdfast-lab/README.md#the-verdict). Each
figure is from one run unless two are shown. [The journal](../real-machines.md) has what went wrong.
But for the run on 600 nodes, these commits read under leases, which are no longer the default ([Q1](../bugs/Q1-paused-leader-stale-read.md)), and let a seal on a volume vouch, which it no longer does
([P1](../bugs/P1-lasting-seal-vouches.md)).

No acknowledged write was lost, and a 17 GB replica meets its aims. Three hundred one-core machines served
the whole load of 190,000 requests a second, but **missed the aim of 50 ms at every rate tried**, and at their
share of the load by ten times or more. [Six hundred nodes](#six-hundred-nodes) on larger machines come within twice that aim when healthy.

## The machines

They were Firecracker virtual machines on shared hosts (AMD EPYC, where we looked), with 4 GiB of memory
a core, Linux, ext4, and an MTU of 1,500. Their speeds can differ by a factor of two, and
their tails by more: one load on `e95832b` gave a p99 of 12 ms on one set of machines, and 51 ms on another.

- **The network is a tunnel that runs on the machine's own cores.** On a busy one-core machine the
  tunnel took 30 to 50% of the core and the hypervisor withheld 20 to 30%, which left Holdfast 20 to 37%.
  A real core with a real network card should carry more; we could not measure how much.
- **A sync takes 0.3 to 1 ms.**
- **A power cut** kills the programs and drops unsynced file data, but tears no block and does not reboot
  the kernel. We removed the seal by hand, as a reboot would. Torn writes are tested only on the
  [lab's filesystem](../../cmd/holdfast-lab/README.md#faults).

## Power cuts and bad disks

Five two-core machines, 12 groups, 3,000 to 5,000 requests a second, commit `3db442e`. **No acknowledged
write was lost** in 1.3 million checked operations.

| Fault | Times | What happened |
| --- | --- | --- |
| power cut on one machine, then on two | 1, 1 | no request failed |
| on all five, seals gone | 4, one of them during recovery from the last | all ready within 1.5 s of starting |
| on all five, seals kept | 2 | the same |
| on all five, seals kept, and two disks rolled back by 10 s | 1 | the same |
| in mid-snapshot: the receiver, a sender, all five | 2, 1, 1 | the 1.2 GB replica was rebuilt, within 19 s of the last start |
| a disk that leads three groups capped at 10 operations a second | 1 | it gave up its leads; no request failed; p99 was 430 ms for half a second |
| one disk full for 15 s | 1 | it gave up its leads; no request failed |
| all disks full for 10 s | 1 | writes got `OOM` and reads went on; writing resumed by itself |
| control: the log's sync removed, all five cut | 1 | **judged wrong**, as it must be: 4,170 keys lost a write |

The run with the bad disks also had two moments of about 500 ms at p99 that we cannot explain: one just
before the cap, and one 8 s into the single full disk.

## A replica of real size

One group on five four-core machines, filled through the client port with 17 million random values of
1,000 bytes: 18 GB on disk. It was done twice, on different machines. The rebuilds copied the whole replica,
under 1,600 requests a second that went to other keys than the fill's.

| | Aim | `3db442e` and `0d0f3db` | `c65aaaf` |
| --- | --- | --- | --- |
| memory, serving and rebuilding | under 1 GB | 0.90 GB | 0.93 GB |
| memory under the fill: leader, lagging follower | under 1 GB | **1.01, 1.37 GB** at 10 MB/s | 0.87, 0.95 GB at 15 MB/s |
| restart after SIGKILL, page cache emptied | under 10 s | 1.8 to 2.2 s | 1.3 to 2.0 s, on `c8694b7` |
| rebuild, clean link | 50 MB/s | 69 MB/s (264 s) | 67 MB/s (267 s) |
| rebuild, 30% loss both ways on all the receiver's links | 20 MB/s | 68 MB/s (265 s) | 68 MB/s (264 s) |
| the usual write p99 | | 4.1 ms | 9.7 and 11.2 ms |
| write p99 in the clean rebuild | twice the usual | 7.8 ms | 16.6 ms, over 85 s of it |
| write p99 in the lossy rebuild | twice the usual | **9.2 ms** | 12.0 ms |

The second set met every aim. But its usual p99 was higher, which makes twice the usual easier to meet; in
milliseconds both its rebuilds were worse. All ran at the default `--snapshot-rate`, over a round trip of about
1 ms, built without cgo. Just after the first set's cold restart the write p99 was 55 ms for 20 s.

A third rebuild, on `c8694b7`, ran under up to 4 MB/s of writes, or 0.85 GB in all. It caught up in one transfer of
281 s, and no node passed 0.84 GB. As it ended, two of the writers' batches were shed with `TRYAGAIN`; we do not know
why. The fills' values were not read back.

**Throttle a bulk load.** Nothing slows a leader for a minority of its followers. At 10 to 30 MB/s of
writes, one or two followers fell far enough behind to need a whole snapshot. That needs room for a second
copy of the replica, and [ends only once snapshots outrun the writes](../../docs/guarantees.md#disks). If the disk
lacks the room, empty the follower's directory; until then it is sent snapshots that it cannot finish.

## Up to 300 machines in three zones

One core each, a group for every five machines, 2 ms round trip between zones, and four-core load machines in
each zone. Each size got its share of the whole load of 190,000 requests a second and 20,000 clients. A run lasted
22 s; link faults began within its first 5 s and stayed to its end. No request failed in any run of this table,
and every verdict was `ok`. Figures of 76, 837 and 249 ms, here and below, are from runs that were being profiled.

| Worst group-and-zone write p99, ms | 15 machines | 15 others | 60 | 150 | 300 |
| --- | --- | --- | --- | --- | --- |
| commit | `0d0f3db` | `bbaea3b` | `c65aaaf` | `30d64fb` | `30d64fb` |
| requests a second | 4,750 | 4,750 | 19,000 | 47,500 | 95,000 |
| of them in the hottest group | 1,600 | 1,600 | 3,800 | 6,200 | 12,200 |
| healthy | 19 | 60, 55, 76 | 46 | 77 | 531, 837 |
| 30% loss from zone a to b | 25 | 62, 47 | 41 | 169 | 751 |
| zones a and c cut both ways | 52 | 42, 54 | 74 | 567 | 856 |
| ten times the delay | 45 | | 127 | | 819 |
| a busy group's leader destroyed | 520 | | 520 | | 1,502 |
| twice the rate | 46 | | 148 | 704 | 1,408 |

In these runs no leader changed but the one that was destroyed. Twice the rate on 300 machines is the whole load,
with its 20,000 clients: the median write took 14 ms, and the p99 of all writes was 768 ms.

**The hottest group sets the figure, not the number of machines.** In the first healthy run on 300, the median
write took 8 ms, and the p99 of requests was 428 ms in the hottest group and at most 58 ms in each other. In the
second, that group's leader had no core left: the tunnel took 50% and the hypervisor 21%. Holdfast had 21%, and spent half
of that in system calls. One group alone, of `30d64fb`, on such machines, with nothing else running on them:

| Requests a second | 5,000 | 10,000 | 20,000 | 20,000, 30% loss | 20,000, cut | 40,000 |
| --- | --- | --- | --- | --- | --- | --- |
| worst write p99 | 44 ms | 88 ms | 249, 487 ms | 368 ms | 4.6 s; 0.2% failed | 14% failed |

Its leader never changed, and every verdict was `ok`. We did not try a hot group on larger machines.

**Less load does not bring 300 machines under 50 ms.** Among 180 pairs of group and zone, one meets a slow
machine or a stall of some hundreds of milliseconds, with or without a fault. No request failed here either.

| 300 machines, `30d64fb`: write p99 of the worst pair, and of all | Healthy | 30% loss | Cut |
| --- | --- | --- | --- |
| 35,000 requests a second | 68, 31 ms | 84, 26 ms | 55, 37 ms |
| 20,000, with the hottest group a replica short | 392, 33 ms | 72, 38 ms | 509, 33 ms |

The last of those runs had **one change of leader that we did not cause**. All four followers, two of them over
uncut links, heard nothing from it for 400 ms. [Its machine's network probably stalled](../real-machines.md#a-leader-lost-among-300).

On 300 machines Holdfast itself used 358 µs of CPU a request at 95,000 a second, and 247 µs at 190,000. Idle after
starting, the median node used 1.2% of a core and 32 MB, and sent 135 packets a second; among 15 it had sent 134.

## Narrow lines on 60 machines

Sixty four-core machines in three zones, 120 groups, and 190,000 requests a second from twelve more machines, in runs of 18 to 35 s.
Every verdict was `ok`. **These machines were noisy**: one had 27% of its time withheld, and the worst group and zone's write p99 of `94cc91b` was 98 to 169 ms
on them when healthy, where it had been 13 to 15 on another set. So no run could meet the aim of 50 ms, and none did.

With 30% loss and 600 Mbit/s on every line, `94cc91b` **failed 6% of requests**, and one leader changed. With one line at 100 Mbit/s its p99 was 254 to 352 ms.
Trial builds of the [congestion controller](../../docs/design.md#congestion-control) failed none and changed no leader, but under loss they were slower than plain resends.
They were never committed as they ran, so their figures are only in [the journal](../earlier-results.md#builds-that-were-never-committed).

## Two zones down in turn

One run of `f93bfaf`, on sixty four-core machines with lines of 600 Mbit/s, under 190,000 requests a second for seven minutes. Every process of one zone was killed, and started again
after two minutes. Once those had caught up, the same was done to another zone. **No request failed, no snapshot was sent, and every verdict was `ok`.** The 104 changes of leader
were the 40 and 64 leads that the two zones held. The longest freeze was 1.1 s, and the largest archive 460 MB.

| | First zone | Second zone |
| --- | --- | --- |
| What it lacked, by the leaders' estimate | 4.9 GB | 5.2 GB |
| Ideal time, at the 90 MB a second that the lines had to spare | 54 s | 57 s |
| Time until no replica was behind | 69 s | 55 s |
| Requests' p99 for each half second, at the median: while it was down | 29 ms | 39 ms |
| The same while it caught up, against about 20 ms when healthy | 43 ms, then 50 | 45 ms |

Healthy, in one run of 20 s each on the same machines, the write p99 of the median load generator was 15 ms, against 25 ms for `94cc91b`: a ratio of 0.6.
Their worst pairs of group and zone saw 48 to 107 ms, against 90 to 184.

## Six hundred nodes

Four nodes ran on each of 150 four-core machines, in three zones 2 ms apart, with 120 groups. Sixteen more machines sent 190,000 requests a second with the usual skew, for 20 to 24 s a run.
A figure is the write p99 of the worst group and zone, in ms, as the median of the senders. Every verdict was `ok`, and no leader changed without need.

| Condition | `ce59abb` | `3f89889` |
| --- | --- | --- |
| healthy | 92, 90 and 49 | 874, 1,348 and 134 |
| 30% loss between two zones, and a cut between two | 238 | 410 |
| the hottest leader's machine falls silent | 543 | not run |

No request to `ce59abb` failed, but **the aim of 50 ms was met in only one run**. At 380,000 a second 0.09% failed, and at 600,000, 2.6%.
After a power cut in which one machine stayed dead, 116 groups had a leader within 4 s, and the four with a voter on that machine waited for an operator. [The journal](../six-hundred-nodes.md) has the method and the limits.

## Doing it yourself

Deploy as in the [runbook](../../docs/runbook.md), and send the load [from several machines](../../cmd/holdfast-lab/README.md#from-several-machines).
Measure the load machines' clocks, for `--clock-ahead`: ours were up to 48 ms apart, and we allowed 3 ms of error.
The loss and the cut dropped only packets between nodes. On each machine of zone b:

```sh
nft 'add table ip gray; add chain ip gray in { type filter hook input priority 0; }'
nft 'add rule ip gray in ip saddr 10.0.1.0/24 udp dport 7100 numgen random mod 100 < 30 drop'
nft delete table ip gray             # to heal
```
