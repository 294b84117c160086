# The slowest requests, and the cost of applying

[speed.md](speed.md) left three things unexplained: a hot group's p99 of 29 ms at any rate, a write-heavy mix
that missed 50 ms at every rate, and applying entries at 28% of all CPU.

Unless it says otherwise, **each figure is from one run** on a 32-core virtual machine that ran nothing else.
Its host did: a *noisy* run is one whose cores waited for the host for over 10 core-seconds. Quiet
runs of nearly the same code gave the hot group a p99 of anything from 29 to 41 ms, so trust only large or repeated differences. All runs had syncs, encryption and request IDs on, and checked their answers.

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
and one held a flush too. With Pebble's cache off the Go heap, the live heap is about 40 MB, and the leader makes
about 100 MB of garbage a second for every 40,000 requests. Each collection takes 10 to 20 ms, and in a profile on a busy machine two
fifths of that work went on the stacks of 6,600 connections. With three processors, whatever is queued behind a collecting one
waits, we believe. And the leader's loop is 70% busy at this rate, so a 12 ms collection leaves a backlog that lasts several times as long.

The surge's first 200 ms are a stall of their own, of 60 to 100 ms. It was there in a window with no collection,
long turn or wait for a processor, so we suspect the link's window. We did not show that.

**The write-heavy mix is held up by the shared disk.** At 40,000 a second its worst write p99 was 66 ms, and 31 ms
with the data on tmpfs; syncs of over 3 ms fell from 3,999 to 6. The worst windows came while most of the 15 nodes
were flushing or compacting, but all 15 logs also stalled for 24 ms when none was.

## What we kept

- **A group gathers its changes** (`storage/buffer.go`) for up to 256 KiB or half a second. A busy key, the machine's
  state and the group's position then reach Pebble once, and all keys arrive in order. This needed no new rule for
  crashes: the log was already kept until its entries had been committed and flushed.
- **A follower puts off entries that none of its clients waits for**, until it has eight or the next beat.
- **Hot keys hold no pointers**, and their tags are beside their slots. Every request ID used to cost up to four cache misses.

| Before, and after all three | Requests a second | CPU µs a request | Write p99, ms |
| --- | --- | --- | --- |
| peak, 79% reads (noisy) | 121,290; 144,553 | 87; 76 | 13.9; 11.4 |
| peak, only writes (noisy) | 88,764; 88,520 | 150; 135 | 15.0; 16.3 |
| 80% writes on 15 nodes (two machines, noisy) | 40,000 | 488; 436 | worst 66; 48 |
| the full rate (two machines) | 190,000 | 102; 97 | worst 509; 419 |

The later figures also had the resting flushes described below, which we then dropped. Without those, quiet runs gave
133,573 at 80 µs for the first row, and 458 µs and 64 ms for the third. Applying fell from 28% of
the nodes' CPU at the full rate to about a fifth. In `BenchmarkMachine`, whose commits were large already,
the buffer took a write from 5.2-5.8 µs of CPU to 4.1-4.6, on a busy machine.

One source of garbage fed on itself. A reader that had to wait, for the collector or a lock, kept its 32 KiB buffer,
so the next reader allocated another. On an overloaded leader that was 15% of all bytes allocated. The first read
now takes 2 KiB. We could not separate its effect on latency from the noise.

**A busy node gets up to two spare processors** (`server/processors.go`), for the collector and for flushes. Timing each
stage of a request also showed the hot nodes turning only 1,000 times a second. The gap between turns may be a
quarter of the round trip, but the measured round trip includes the gaps: it was 5 to 6.6 ms on a path of 2 ms. So we
tried a twelfth too. The surge here lasts 15 s; * marks a noisy run.

| | Before | Spare processors | Those, and a twelfth |
| --- | --- | --- | --- |
| hot city: p50 of all, ms | 9.3, 9.1 | 9.9*, 9.7* | 7.6*, 6.5 |
| its p99 | 31, 29 | 34*, 30* | 29*, **22** |
| the other groups' p99 | 21-29, 19-27 | 19-30*, 17-25* | 17-25*, 15-20 |
| CPU µs a request | 95, 92 | 107*, 106* | 112*, 111 |
| waits of over 3 ms for a processor, in all, s | 3.3, 3.4 | 2.0*, 2.1* | 2.1*, 1.7 |
| 130,000 a second: worst write p99, ms | 79 | 62 | 69 |
| 80% writes at 40,000: the same | 64 | 45 | |
| peak, 79% reads: requests a second; CPU µs | 133,573; 80 | 140,927; 82 | |

The spare processors cut the waits by over a third, in the hot city and on 15 nodes, and we kept them. Alone they did not lower the
hot group's p99, and they cost it a seventh more CPU. This change left the gap as it was.

## The gain at peak did not repeat

The single runs above promised a fifth more at 79% reads. Three alternating runs each, of `6840b2b` and `18db096`, did
not bear that out. Median (least-most); half the runs were noisy or nearly. The later commit also has changes to the links.

| Mix | | Requests a second | CPU µs a request | Write p99, ms |
| --- | --- | --- | --- | --- |
| 79% reads | before | 130,802 (118,660-142,010) | 88 (82-94) | 12.8 (12.1-14.2) |
| | after | 128,594 (127,566-139,545) | 86 (83-87) | 12.2 (11.0-12.7) |
| | etcd | 53,072 (50,157-53,137) | 271 (266-276) | 16.3 (16.1-16.5) |
| only writes | before | 82,680 (79,497-86,011) | 159 (156-166) | 18.1 (18.0-20.8) |
| | after | 83,785 (83,382-85,692) | 153 (151-154) | 15.1 (15.0-15.1) |

Only the writes' CPU and p99 lie outside the earlier range. That is 2.42 times etcd, so the mark of 2.5 is still missed. The
spare processors may have spent some of the saving: we did not separate them. Applying is a small part of this peak, which
leaves two fifths of the machine idle and is bound by hand-offs. Confined to 10 busy cores, the earlier commit once served
123,000 a second for 46 µs each, so about half of the CPU on 32 cores seems to be the price of spreading out.

## What did not help

| Idea | With it | Without | |
| --- | --- | --- | --- |
| Flushes and compactions rest for three quarters of the time, in steps of 128 KiB | hot p99 32 ms; at 150,000 a second, worst write p99 200 ms; peak writes 79,799 (very noisy) | 29 ms; 105 ms; 57,241 (very noisy) | dropped |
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
