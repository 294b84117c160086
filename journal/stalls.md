# The slowest requests, and the cost of applying

[speed.md](speed.md) left three things unexplained: a hot group's p99 of 29 ms at any rate, a write-heavy mix
that missed 50 ms at every rate, and applying entries at 28% of all CPU.

Unless it says otherwise, **each figure is from one run** on a 32-core virtual machine that ran nothing else.
Its host did: a *noisy* run is one whose cores waited for the host for over 10 core-seconds. Two quiet
runs of the same code gave the hot group a p99 of 41 ms over 12 s and, nearly unchanged, 32 ms over 24 s,
so trust only large or repeated differences. All runs had syncs, encryption and request IDs on, and checked their answers.

## Finding the stalls

A temporary patch noted every sync, turn of the loop, piece of work and wait for a processor that took over
3 ms, and every flush and compaction. `GODEBUG=gctrace=1` gave the collections. We then asked what overlapped the
40 ms windows with the most slow requests, and took the suspects away one at a time.

| `hot-city --duration 12s` | Hot p99, ms | Other groups' p99, from about 7 | CPU µs a request |
| --- | --- | --- | --- |
| as it was | 37 | 22-32 | 110 |
| data on tmpfs | 34 | 21-29 | 101 |
| at least 8 processors | 26 | 17-24 | 125 |
| both | 28 | 17-23 | 118 |

We had suspected the disk and Pebble. **It is the garbage collector.** All eleven worst windows held a collection,
and one held a flush. With Pebble's cache off the Go heap, the live heap is about 40 MB, and the leader makes
about 100 MB of garbage a second for every 40,000 requests. Each collection takes 10 to 20 ms, of which two
fifths go on the stacks of 6,600 connections. With three processors, whatever is queued behind a collecting one
waits. And the leader's loop is 70% busy at this rate, so a 12 ms collection leaves a backlog that lasts several times as long.

The surge's first 200 ms are a stall of their own, of 60 to 100 ms. It was there in a window with no collection,
long turn or wait for a processor, so we suspect the link's window. We did not show that.

**The write-heavy mix is held up by the shared disk.** At 40,000 a second its worst write p99 was 66 ms, and 31 ms
with the data on tmpfs; syncs of over 3 ms fell from 3,999 to 6. The worst windows came while most of the 15 nodes
were flushing or compacting, but all 15 logs also stalled for 24 ms when none was.

## What helped

- **A group gathers its changes** (`storage/buffer.go`) for up to 256 KiB or half a second. A busy key, the machine's
  state and the group's position then reach Pebble once, and all keys arrive in order. This needed no new rule for
  crashes: the log was already kept until its entries had been committed and flushed.
- **A follower puts off entries that none of its clients waits for**, until it has eight or the next beat.
- **Hot keys hold no pointers**, and their tags are beside their slots. Every request ID used to cost four cache misses.

| Before, and after all three | Requests a second | CPU µs a request | Write p99, ms |
| --- | --- | --- | --- |
| peak, 79% reads (noisy) | 121,290; 144,553 | 87; 76 | 13.9; 11.4 |
| peak, only writes (noisy) | 88,764; 88,520 | 150; 135 | 15.0; 16.3 |
| 80% writes on 15 nodes (two machines, noisy) | 40,000 | 488; 436 | worst 66; 48 and 56 |
| the full rate (two machines) | 190,000 | 102; 97 | worst 509; 419 |

The later column also had the resting flushes described below, which we then dropped. Applying fell from 28% of
the nodes' CPU at the full rate to about a fifth. In `BenchmarkMachine`, whose commits were large already,
a write went from 5.2-5.8 µs of CPU to 4.1-4.6.

One source of garbage fed on itself. A reader that had to wait, for the collector or a lock, kept its 32 KiB buffer,
so the next reader allocated another. On an overloaded leader that was 15% of all bytes allocated. The first read
now takes 2 KiB. We could not separate its effect on latency from the noise.

## What did not

| Idea | With it | Without | |
| --- | --- | --- | --- |
| Flushes and compactions rest for three quarters of the time, in steps of 128 KiB | hot p99 32 ms; at 150,000 a second, worst write p99 200 ms | 29 ms; 105 ms | dropped |
| Huge pages, asked for five times a second | 94 µs a request; hot p99 77 ms | 99 µs; 32 ms | dropped |
| Collecting early, by our own call, so that the loop never has to assist (noisy) | hot p99 42 ms | 38 ms | dropped |
| Room for 128 MB more garbage | a fifth of the collections; hot p99 28 and 29 ms; 341 and 381 MB | 41 and 32 ms; 210 and 249 MB | too dear |
| Ten times the garbage (noisy) | hot p99 1,109 ms; 970 MB | | fresh pages are very slow in this machine |

We did not build a filter of absent keys. Pebble's reads are now 4.5% of the machine at the full rate, and most are
probably of keys that a ten-second run has not yet written. A filter that fits in memory would speed up that run, and
do nothing for a replica of 17 GB.

## What is left

- A goroutine for each connection is about two fifths of each collection. Shared readers would end that, but
  [the defences against overload](overload.md) are built on those goroutines.
- The hot leader's garbage is mostly copies of messages: an append for each follower, and each reply three times.
- At the full rate, the kernel's TCP takes a quarter of the machine, half for the nodes and half for the lab.
