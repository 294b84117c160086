# Real machines

The results are in [real-machines.md](results-before-0.4.0/real-machines.md). This is what went wrong on the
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

The second fill, on `c65aaaf`, ran on all five at 15 MB/s on average. One follower fell behind after 14 minutes,
with 15.7 GB on its disk. It then took in a snapshot for 138 s, ran out of room and refused it, and did so again,
until we emptied its directory. Also open: a receiver learns that a snapshot will not fit only by filling its disk.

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
used 3 ms to cover the drift. The subtraction is now `lab check --clock-ahead`.

## Three hundred, not six

A request for 600 servers and 12 load machines failed after 15 minutes, for want of machines. So did one for
150, and some hours later another for 600. Sixty could then be had, and grew to 150 and 300 as time allowed. The
150 were measured, and the lone hot group too, while more machines were joining the network.

The 300 had two sets of three load machines, each set with its own `--name` and seed and checked by itself. So
the sets shared cities and groups, but not keys. Their cluster file had dead `http` addresses, to spare one-core nodes
the polling; changes of leader were counted from `holdfast history` and the nodes' logs.

**A false regression.** The rehearsal on 15 machines gave 60 ms when healthy, where `e95832b` had given 12 ms
(12 ms with loss, 48 ms with the cut, and 266 ms at 20,000 requests a second in each group). Our first guess,
that a waiting shell took the core, was wrong: without it the figure was 55 ms. Then `e95832b` itself, on the
same machines, gave 51 ms. Figures from different sets of machines cannot be compared. On these, 20,000 a
second in each group was past saturation for `bbaea3b`: 7% of requests failed, with no change of leader.

**Where the hot leader's core went**, at 12,200 requests a second: 50% to the tunnel's three processes, 21% to the
hypervisor, 21% to Holdfast, and 5% idle. In Holdfast's profile system calls were 50%, writing replies 16%,
reading requests 14%, the log 11% and the state machine 12%. No one part would buy much. The load adds to it: a
slow node makes it open more connections there, and this one accepted 84,000 in eleven runs. Many of those
runs were slowest in their first seconds. Thousands of attempts failed to connect in time, and were retried.

**Two runs were spoilt by our timing.** The tenfold delay came 18 s late, so it missed nearly all of its run
(768 ms) and covered most of the next, a healthy one at 35,000 a second (65 ms). Both were run again, for
819 and 68 ms. All four were checked.

## A leader lost among 300

Unexplained. In the last run, under the cut and at 360 requests a second in its group, a leader was unheard by all
four followers for 400 ms, and one of them took over. Two of their links to it were not cut.
The leader's machine was about 10% busy, with no time withheld. In those two seconds it sent twice its usual packets,
as a node does that runs but gets no acknowledgements, and it learnt of the new term about 20 ms after the election.
That fits a stall of the machine's tunnel. So does a freeze of 509 ms in another group, in a run with no fault.
We have no packet trace to prove it.

## Smaller things

- The first "usual" write p99 of the large replica, 55 ms, was taken just after a cold restart at the
  end of the fill. Against it any rebuild would have looked harmless. Two later runs gave 4.1 and 4.0 ms.
- The second time, the load for the clean rebuild began while its zone's only node was down, and gave up. It was
  started again for 85 s of the transfer. Two runs during the snapshots that could not fit gave 14.6 and 15.6 ms.
- `doctor` named the 30% loss and the cut correctly, but once also called a link with 30% loss each way
  one that loses only large packets.
