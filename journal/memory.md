# Memory

Two soaks of 30 minutes ended with their largest node at 287, 306 and 344 MB by thirds, and at 291, 313 and 336.
Nobody knew whether that was a leak. And a bulk load had taken a follower to
[1.37 GB](real-machines.md#memory), against an aim of 1 GB. Soak figures are MiB, as the lab prints them.

## What grows in the soak

Every 15 s we took each node's resident size, its `/metrics`, a heap profile, and its age. Age matters most: the
soak kills every node about once a minute, so none is older than about two minutes, and a third's peak belongs to
whichever busy node happened to live longest. These are means over nodes of like age, 40 to 70 s, on `6840b2b`:

| Third of the run | Data on disk | Resident | Pebble's cache | Held by Go | All else |
| --- | --- | --- | --- | --- | --- |
| first | 27 | 188 | 46 | 128 | 14 |
| second | 57 | 216 | 66 | 133 | 17 |
| last | 81 | 232 | 78 | 136 | 18 |

**It is the cache, following the data.** The soak starts with no keys and is still adding some at the end. Pebble's
cache makes up 32 of the 44 MiB, and never came near its bound of 192. Of Go's 8, we think that hot keys are most, since
more reads find a value to remember; profiles are too coarse to prove that. `holdfast_disk_cache_bytes` now shows the cache.

A smaller default cache would have made the soak flat, and a large replica slow, so the default stays. Instead the same
soak ran with caches small enough to fill:

| Third of the run, with `--cache-size 32`, on `a776e85` | Data on disk | Resident | Pebble's cache | Held by Go | All else |
| --- | --- | --- | --- | --- | --- |
| first | 28 | 154 | 26 | 102 | 25 |
| second | 57 | 162 | 31 | 105 | 26 |
| last | 78 | 164 | 30 | 107 | 26 |

The data grew as before, and memory stopped with the cache. The largest node held 213, 231 and 225 MiB by thirds, and
with the default cache 297, 340 and 343. So the cures below did not lower the soak's peak: its nodes die too young to need them.

## A node that never restarts

The soak cannot show a slow leak in a process, since none lives long enough. `holdfast lab run soak-unbroken` can. It
restarts nothing, loses packets, keeps cutting one node off, and shrinks the caches. In 15 minutes the largest node held
247, 250 and 253 MiB, while the data grew to 180.

From the fifth minute on, the collector's goal stayed between 162 and 165 MiB on average. Profiles of the largest node
nine minutes apart differ by -1 MiB. Of a live heap of 80 MiB, 65 are the log's tail, at its bound. Resident memory
did creep, by 7 MiB in the last ten minutes, in pages that Go held beyond its live heap. This scenario's mark is 5% of
growth, where the soak's is 25%.

## A bulk load

Three nodes on three cores took 12,000 pipelined `SET`s of 1,000 random bytes a second, for 130 to 150 s. A patch made one
follower apply only about 7 MB a second, so that it reached its longest backlog and was then sent snapshots, three times
a run. Each figure is one run's peak, in MB:

| | Leader | Lagging follower | Other follower |
| --- | --- | --- | --- |
| before | 1,188 | 1,450 | 681 |
| after | 861 | 849 | 539 |
| after, built with `CGO_ENABLED=0` | 884 | 885 | 774 |
| after, with the later changes to applying and hot keys (110 s, two snapshots) | 840 | 798 | 537 |

There were three causes.

**A checkpoint held the backlog three times.** Each new segment of the log begins with every unapplied entry, up to 128 MiB.
They were encoded into one buffer, and copied into another for the direct write. The checkpoint now goes an entry at a
time through a buffer of 2 MiB, and the bytes on disk are the same. A shorter backlog would also have done, but would send
followers to snapshots sooner.

**We guessed wrongly that the program had no C in it.** A healthy follower was resident at 647 MiB, of which Go knew of 306.
Where a C compiler is installed, `go build` turns cgo on, and Pebble then takes its cache from `calloc`. No heap profile
shows that, and the collector's budget of 700 MiB did not count it. Now it does.

**glibc kept nearly twice the cache.** It gives threads arenas of their own, and a block freed in one is of no use to another.
With a cache of 192 MiB, 345 MiB lay outside Go's heap; with `MALLOC_ARENA_MAX=1`, 220 did. Both include the program's
text. Setting that in the systemd unit would miss a node started by hand, and `mallopt` needs cgo of our own. So a
program built with cgo sets the variable and executes itself again, as it starts. We did not measure what one arena costs
when many cores miss the cache at once.

## What is not bounded

The backlog of 128 MiB, and the 256 MiB of log kept during a snapshot, are for each group. A node with several groups
that all lag at once can pass 1 GB. With three groups we saw 773 MB, but the slow node led one of them, which paced the
load. Nothing yet slows a leader for a slow follower. The 17 GB fill [on real machines](results-before-0.4.0/real-machines.md#a-replica-of-real-size)
now peaks at 0.95 GB.
