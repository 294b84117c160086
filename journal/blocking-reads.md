# Reads that block give up their processor

## The problem

A follower with cold data barely gained on its backlog, though 64 goroutines [fetch its keys ahead](cold-reads.md). Counters showed all 64 busy, only 2,400 reads a second, and 20 ms for each read of 1 ms.

A system call keeps its Go processor until the runtime's monitor has seen that same call twice, and the monitor slows to one look in 10 ms. A node also shrinks to two spare processors while it uses little CPU.
So reads of 1 ms can go unnoticed, and few are in flight. That is read from the runtime's source. The counters came from two full cores, and so do not prove it alone.

## Options

| Option | Verdict |
| --- | --- |
| Raise `GOMAXPROCS` while the disk is slow | The garbage collector takes a quarter of the processors, and so would crowd out the loop. Not built. |
| Hand the processor on before every read | Each read from the page cache would wake a thread. Not built. |
| `io_uring` | Many containers forbid it. Not built. |
| **Try with `RWF_NOWAIT`, and hand the processor on only if the read would wait** | Chosen: `storage/osfs`. It links to the runtime's `entersyscallblock`, which Go keeps for that use. |

## Figures

Old and new ran alternately, with replicas of 0.54 GB, by the method of [two sizes](two-sizes.md). Nothing else differed.

| | Before | After |
| --- | --- | --- |
| Peak with half the requests cold, a second | 15,100, 17,400, 16,800 | 21,200, 21,000, 20,900 |
| Peak of new keys, a second | 14,100, 14,400, 14,700 | 14,000, 14,300, 13,900 |
| Cold keys deleted in 4 s | 15,200, 18,200, 16,800 | 22,200, 21,100, 20,600 |
| Hot reads' p99 with a tenth cold, ms | 3.9, 4.3, 3.2 | 4.7, 4.2, 5.0 |
| A follower is level after 15 s away | not in 14 s, 1.7 s, not in 14 s | 1.7 s, **not in 14 s**, 1.4 s |

**The lab's disk changed with the product:** its wait now hands the processor on, through the same function as a real read. So these figures hold only where the file system has `RWF_NOWAIT`; elsewhere, and on macOS, nothing has changed.
On a real, fast ext4 disk with two cores, `BenchmarkRandomReads` took 18.6 and 19.3 µs for each cold read, against 25.9 and 23.5. Cached reads were no slower. No real disk of 1 ms was tried.

## Wrong guesses

- **That this was all that ailed the follower.** It still failed in one run of three: see [S61](bugs/S61-rehearsals-outrun-the-caches.md).
- **That a `DEL` of 100 cold keys would hold its group less if it fetched 128 at once, not 32.** Hot reads' p99 was 35, 36 and 35 ms, against 36, 43 and 35. It was left at 32.
