# Real machines

The results are in [docs/real-machines.md](../docs/real-machines.md). This is what went wrong on the
way, and what it taught.

## A power cut that proves something

A test of power cuts passes just as well if the cut loses nothing. So there were two controls. A line
appended to a file without a sync was gone on all five machines after a cut. And a build whose log
skips its sync, given one cut of all five, was judged wrong: 4,170 keys with a lost write, 417 with a
stale read and 51 drivers on two trips.

The first attempt to cut a receiver in mid-snapshot missed. The script had started the wiped node before
its killed predecessor let go of the port, so nothing was running. The staging directory's size is now
noted before each such cut, and the case was staged twice more.

A node that distrusted its disk said so in `/status` but not in its log, so after the next restart there
was no trace of it. It now logs the reason. The rollback in the first run therefore has only the verdict
to show for it.

## Memory

No test on one machine had written enough to fill the caches. With 4 GB written every node stood at
0.8 GB, and later a follower that fell behind reached 2.3 GB.

| Live heap, from a profile | MiB |
| --- | --- |
| Pebble's cache and write buffers, which without cgo are on Go's heap | 206 |
| hot keys | 61 |
| the log's tail | 64, and 273 on a leader sending a snapshot |

The collector doubled all of it. The lagging follower had also allocated 24 GB more than its peers in
`appendBytes`: each new log segment begins with every unapplied entry, up to 128 MiB of them, encoded
into a buffer that grew by a quarter at a time.

That buffer is now sized once, and the collector's share of garbage falls from 100% to 20% as the live
heap goes from 350 to 600 MiB. A fixed memory limit was not tried, since it collects without pause once
the live heap passes it. Afterwards the largest node held 0.90 GB through two rebuilds. Under a bulk
load the leader peaked at 1.01 GB (1.3 before) and a lagging follower at 1.37 GB (2.3 before). That is
better, and still over the mark. [memory.md](memory.md#a-bulk-load) has the rest.

## A bulk load outruns followers

Open. The leader sheds writes by its own backlog, and waits only for a majority. Pipelined `SET`s at 10
to 30 MB/s left the slower machines behind three times. A follower may lag by its 128 MiB backlog plus
the leader's 64 MiB tail, and then needs the whole replica again. Two things make that worse:

- The leader keeps 256 MiB of log for a follower that is taking a snapshot. A transfer of 265 s can
  therefore be followed up only if the group writes under 1 MB/s. This is arithmetic; no transfer was
  left to run until it failed. It has [since been cured](snapshots.md#writes-made-meanwhile).
- The snapshot is staged beside the old data, and the leader keeps the files that it is reading. On
  these 24 GB disks the receiver refused it for want of room, and the leader kept offering it.

The fill was finished on three replicas, which paces it by the slowest, and the other two were wiped and
rebuilt. The cure is for the leader to pace writes by followers that are alive and making progress, or
to feed them from the log on disk.

## One core

On a busy one-core machine Holdfast had 25% of the core. The network's tunnel had 29%, the hypervisor
withheld 21%, and much of the rest was the kernel's. Those costs come with each packet and each sync,
so fewer turns of the loop were tried. One run each, three groups:

| Gap between turns | Write p50, p99 at 1,600 requests/s a group | at 20,000 |
| --- | --- | --- |
| 250 µs | 4.5, 28.5 ms | 68, 303 ms |
| 1 ms | 6.7, 11.5 ms | 56, 260 ms |
| 2.5 ms | 12.3, 17.0 ms | 64, 531 ms |

A one-core machine now leaves 1 ms. The hope was that this would rescue a hot group, and it did not:
there the cost is in the clients' own packets, one each way for each request.

## A wrong verdict from a wrong bound

The first histories from three load machines were checked with `--clock-error 10ms`, a guess, and all
seven were judged wrong. Some reads had ended before the write that they returned began, which no store
can do. A UDP echo then put the machines' clocks 36 and 14 ms (±1) from the first one's, drifting by
1.4 ms a minute.

No load was run again. The same histories pass with the bound that the measurement gives, 19 ms. They
also pass a check five times as strict as the one that they failed: the measured offsets subtracted
from the recorded times, and a bound of 2 ms. Later runs measured the offsets as each load began, and
used 3 ms to cover the drift.

## The run that did not happen

The request for 600 servers and 12 load machines failed after 15 minutes, for want of machines. So did
one for 150 servers, ten minutes later. The plan was four sets of three load machines, each set with its own
`--name` and seed and checked by itself, since one machine to a zone seemed too little for twice the rate.

## Smaller things

- The first "usual" write p99 of the large replica, 55 ms, was taken just after a cold restart at the
  end of the fill. Against it any rebuild would have looked harmless. Two later runs gave 4.1 and 4.0 ms.
- `doctor` named the 30% loss and the cut correctly, but once also called a link with 30% loss each way
  one that loses only large packets.
