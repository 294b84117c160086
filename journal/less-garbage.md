# Less garbage for each request

2027-01-09. [Pipelined `GET` had 0.90 of the release's rate](results-of-0.4.0.md#other-requests), and every kind of request missed its aim for processor time.

- **The regression is gone.** On a quiet host the rate rose from 0.94 of the release's to 1.08.
- **Its cause was collecting garbage in a load's first seconds.** Once warm, the old build was within noise of the release.
- **No other load is known to have gained.** Their profiles are flat, and a fifth less garbage did nothing for large values.

## Method

Each series had a fresh virtual machine with 32 AMD EPYC cores. Compare only within a table. Four clusters of five nodes ran side by side, each with its load on eight cores, and the builds changed places in each of six rounds.
Rates are thousands a second, and *cost* is the nodes' processor µs a request. The load is `redis-benchmark -c 64 -P 16 -r 100000 -d 256 -t get` at one node. It finds no key and checks no reply.
*The old build* is `d48c9b1a`, and *the release* `3f89889`.

## The cause

A node with no data has a heap of a few megabytes, and a read left 1.7 KB of garbage. Locally that made a collection for every 6,000 reads or so, until the [ballast](profiles.md#pipelined-reads) came, two or three seconds into the load.
The release collects as often, but we suppose that its goroutines had more time to spare for it. Here the requests in flight pass the gateway, the loop and the machine as a convoy, so a delay to one stage delays all.

Each cluster took 800,000 reads, which is about 2.5 s, and then as many again. *Six changes* are the first six of the next table.

| Build | Rate, cold | Median | Rate, warm | Median |
| --- | --- | --- | --- | --- |
| The release | 285, 326, 319, 327, 331, 371 | 327 | 295, 329, 348, 348, 367, 395 | 348 |
| The old build | 260, 271, 295, 299, 297, 312 | 296 | 300, 384, 325, 330, 335, 368 | 332 |
| That, with `GOGC=800` | 318, 321, 344, 319, 359, 387 | 333 | 351, 350, 364, 310, 294, 380 | 350 |
| Six changes | 315, 305, 341, 318, 379, 377 | 330 | 302, 360, 328, 345, 415, 414 | 353 |
| Those, and ballast from the start | 309, 316, 360, 340, 361, 347 | 343 | 328, 418, 379, 333, 425, 411 | 395 |
| That, and passes that end at 128 calls | 359, 335, 364, 355, 422, 373 | 361 | 373, 338, 360, 381, 413, 366 | 369 |
| Six changes, and all reads in place | 286, 310, 323, 342, 264, 340 | 316 | 312, 335, 347, 343, 423, 383 | 345 |
| That, and ballast from the start | 307, 293, 358, 337, 339, 361 | 338 | 335, 317, 357, 342, 319, 398 | 338 |

[This patch](spikes/less-garbage-variants.patch) has the switches. Ballast from the start would let each of 600 idle nodes gather 32 MiB more garbage. Reads in place gain no rate, and fill the loop.

## Each change by itself

Each row is the old build with one change, in 1.5 million reads from cold. **One build's rate varies by a fifth, so of a single change only the garbage is certain.** The release and the six together ran twelve times.

| Change | Rate: median (range) | Cost | Bytes allocated for a read |
| --- | --- | --- | --- |
| The release | 349 (299-394) | 11.1 | 1,690 |
| None | 326 (283-342) | 8.1 | 1,740 |
| A request is encoded straight into its message or entry | 339 (314-373) | 7.7 | 1,560 |
| The leader's lists of reads last while they are needed | 326 (316-352) | 8.2 | 1,430 |
| Connections share their spare batches | 328 (304-348) | 8.1 | 1,570 |
| A budget writes only the counters that change | 327 (308-344) | 8.0 | 1,740 |
| Ballast comes after one second with 24 collections | 340 (316-358) | 7.6 | 1,730 |
| Those five, and a draft that keeps its large buffer | 355 (308-389) | 7.3 | 1,110 |
| The six, and passes that end at 128 calls | 354 (325-398) | 7.7 | 1,130 |
| **The six, and calls submitted at each 128, which is what ships** | 375 (354-391) | 7.2 | 1,120 |

**Encoding.** An origin kept each request twice: as it came, and in its wire form. A read at the leader never used the second. Without it, six functions lose a parameter.

**Lists of reads.** A group dropped an empty list with room for over 1,024 reads. This load has exactly 1,024 in flight, so the lists were dropped and grown again all the time. A tick now drops them, once the crowd has gone.

**Submitting.** A pass of the poller parsed for up to half a millisecond before the loop saw any of it. Ending the pass early gained nothing, [as before](poller.md#against-the-release). Submitting without ending it beat the mean of the release's two runs in all six rounds.

**The simulator cannot tell the difference.** Thirty-five of its schedules gave the same traces, byte for byte, before and after the six. Nodes built with the race detector reported nothing under pipelines, or under transactions with values of up to 30 KB.

## Values of 100 KB

These had 64 requests in flight, 79% of them reads, for 3 s after 1.5 s of warming. Each build's first run cost over 3,100, on memory that the machine had never touched.

| Change | Median rate | Median cost | KB allocated for a request |
| --- | --- | --- | --- |
| None | 2.13 | 1,930 | 761 |
| A draft keeps the buffer of its first large value | 2.11 | 1,940 | 641 |
| Encoding once | 2.16 | 1,950 | 731 |
| All six | 2.14 | 1,950 | 611 |

**We guessed that this garbage cost time, and it does not.** The draft's buffer had [gained nothing before](profiles.md#values-of-100-kb) either. It was merged before this series had been run, and saves only garbage.

## What is left

These are percentages of the nodes' time, from `perf` on two crowded cores, after the first four changes.

| Part | Pipelined `GET` | TLS | `MULTI` | 100 KB |
| --- | --- | --- | --- | --- |
| Clients' TCP, in the kernel | 10 | 14 | 8 | 3 |
| The gateway, and TLS itself | 24 | 11 and 5 | 8 | 2 |
| Waking and scheduling | 14 | 13 | 8 | 10 |
| Allocation, collection and page faults | 12 | 12 | 18 | 23 |
| The link and UDP | 11 | 11 | 14 | 31 |
| The log, storage and Pebble | 0 | 17 | 16 | 18 |
| Running commands | 9 | 7 | 19 | 7 |
| Core, node, guard, replica and Raft | 20 | 10 | 9 | 7 |

TLS itself takes only 5%, so its poor ratio to the release is that of any small request on a connection of its own. Three leads were not followed:

- **The link's cipher takes 13% with large values.** It takes counter mode from GCM, which hashes each packet a second time for a tag that is thrown away.
- **Page faults take 12% there.** We suppose that most come from the log and Pebble's buffers growing, which a longer run would not show.
- **Go's monitor thread takes up to 5%** on crowded cores, [as before](poller.md#what-each-change-gains-by-itself).

A transaction could also keep its commands apart until `EXEC`, and spare about 1% in copying. That was written and dropped untimed, since short commands would then hold more memory than they are charged for.
