# Huge pages and ballast

2027-01-10. In a trace of the whole load, the collector was marking during 40% of the slowest writes' time, and each node's loop took 2,700 page faults a second.

## What the heap is

Five nodes with 40 groups took 8,000 writes a second. Of a live heap of 283 MB, 135 were Pebble's write buffers, 56 rows and 60 the log's entries. Only the entries, about 120,000
of them, hold pointers. A collection took about 45 ms of processor, 1.8% of all. **So marking is cheap, and it hurts by its timing.** Idle mark workers take every processor that Go has,
and each of the two stops of the world waited up to 12 ms for a thread that Linux had put aside. A node collected 20 times in its first 11 seconds, and then every 5.

## The experiments

These ran `full-rate` for 30 s, on 32 EPYC cores, in this order: 2, 3, 4, 6, 1, 2, 5, 3, 6, 7, 4, 5. Times are the writes' in ms. The host withheld some core-seconds, which explains much of the spread.
[The patch](spikes/heap-variants.patch) has the switches.

| | Build | p50 | p99 | Worst p99 | CPU, µs | Withheld |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | Uneven segments, and chores not paced | 27 | 105 | 219 | 92 | 13 |
| 2 | Paced chores too | 39, 27 | 271, 68 | 447, 94 | 97, 92 | 17, 22 |
| 3 | 2, and huge pages | 23, 22 | 51, 50 | 64, 90 | 91, 91 | 6, 2 |
| 4 | 3, and 384 MiB of ballast from the start | 24, 20 | 65, 36 | 114, 49 | 90, 91 | 17, 0 |
| 5 | 4, and a thread that touches pages ahead of the heap | 24, 20 | 44, 35 | 56, 48 | 90, 91 | 12, 1 |
| 6 | 5, and rolls of the log that copy no entries (unsafe) | 23, 20 | 49, 37 | 64, 50 | 90, 90 | 14, 0 |
| 7 | 2, and those rolls | 26 | 60 | 84 | 94 | 3 |

The first run of 2 was the first on its machine, whose memory the host had yet to supply. Two runs of each are few.

**Huge pages and ballast were kept.** Touching pages ahead gained nothing on a quiet host, and rests on a guess of where the heap ends. Cheaper rolls gained nothing that shows, so the log's format stays.

## What was built

**Huge pages.** Go has no setting for them, so the node advises 2 GiB of slices, never touches them, and frees them. Mapping the heap anew as it grows would lose the advice, which is why
it cannot be given later. An idle node takes about 15 MB more. It is not done on a machine under 2 GiB, under strict overcommit, or with `GODEBUG=disablethp=1`.

The first form took one slice. Once in 320 starts that began on a page which the heap had used, so Go cleared all of it: the node peaked at 2 GB, and served 2 s late.
Both it and the ballast are now taken in pieces of 4 MiB.

**Ballast from the start,** a 32nd of the machine's memory up to 320 MiB, in place of 32 MiB that came after a busy second or two and left as the heap grew. It counts for nothing against the heap's budget of 700 MiB,
which still holds. [An earlier attempt](less-garbage.md) rejected this because 600 idle nodes would each gather that much garbage. So a node now collects by itself once its garbage is ten seconds old and exceeds its live heap.

**Not changed.** Go cannot be told to use no idle mark workers. The study of tails had found no gain from more processors.
