# The import, reviewed and made cheaper

[The import](import.md) had been read only by its writer. A second reader, a model, tried to break it on real processes, and then timed it.
The scripts are in `spikes/import-review/`; `rig.py` has the checker. The code that came of this had [a review of its own](#a-second-review-files-and-large-values-that-change).

## What broke

| Bug | What |
| --- | --- |
| [U22](bugs/U22-import-mirrors-an-emptied-source.md) | A source that restarted empty made it delete the only copy. |
| [U23](bugs/U23-import-verified-too-little.md) | It said `Verified` with data missing, in four ways. |
| [U24](bugs/U24-import-could-not-finish.md) | It could not finish on several ordinary sources. |
| [U25](bugs/U25-import-memory.md) | Its memory had no bound. |

## The floor

Three nodes, Redis and the import shared two cores of a busy machine, so processor time is the limit. These are 300,000 prepared commands on strings of 100 bytes, one run each.

| Sent | Keys in any order | Sorted by slot |
| --- | --- | --- |
| `SET NX` | 3.9 s | 2.3 s |
| The same under `ONCE` | 6.0 s | 5.0 s |
| A slot's keys in one `MULTI`, under one ID | | 3.1 s |
| `TYPE` of an absent key | 0.9 s | 0.6 s |
| `GET` with `PEXPIRETIME` | 1.3 s | 0.8 s |

An import looks, writes and verifies, so the nodes alone need 0.6 + 3.1 + 0.8 = 4.5 s of both cores, and more for hashes.
Dropping request IDs would save 0.8 s. It was rejected, since a repeated `SET` that lands late can bring back a deleted key.

## What changed, and what each part gained

Four keys in five were such strings, and the rest small hashes. Old and new ran alternately, each on a fresh cluster. They were not timed on a quiet machine.

| Seconds | Before | After | After, with a window of 256 KiB |
| --- | --- | --- | --- |
| 300,000 keys, live | 19.0, 22.7, 18.1 | 12.2, 13.0, 12.7 | 14.4 |
| Verifying them | 8.3, 7.6, 6.5 | 4.6, 4.7, 3.6 | 3.9 |
| From a file | 19.9, 20.0, 13.9 | 10.3, 8.9, 11.2 | 15.9 |
| Verifying that | 6.7, 7.6, 8.6 | 3.2, 2.9, 3.0 | 4.2 |
| Following a burst of 100,000 | 4.8, 4.6, 4.1 | 2.7, 2.7, 2.5 | |
| Following one change | 0.11 | 0.11 | |
| 1,000 keys, live | 0.18 | 0.17 | |
| 2,000,000 keys, live; verifying them | | 87; 25 | |
| The same from a file | | 57; 20 | |

1. **Keys are sorted by slot, 24 MiB at a time, and a slot's keys share a transaction.** By itself this takes the nodes' processor time, live, from 15 s to 10 or 11.
   It costs memory: 115 MB in place of 71, and 170 MB from a file.
2. **The target is asked for the type that the source has,** which saves a round of `TYPE`, **and a file is read through one buffer,** not with a parser and a system call for each key.
   With the small window, the nodes' time is 15 s in place of 20, and the import's own, from a file, 9 s in place of 10.5 to 14.

The nodes are now near their floor. The whole is still 2.8 times above it: the import takes 8 s, and Redis answers four commands for each key in each pass.
The import's profile is flat, with a third in the client library's pipelines. `DUMP` would be one command, but needs each new format. A client of our own might save 2 s of 12. Neither was built.

## Large values

A collection of over 1 MiB goes to an unnamed file in sorted runs, and the two sides are compared by merging. Comparing digests alone would need no file,
but `SCAN` repeats members, and any change would rebuild the key. Lists and streams are now edited in place. Each figure is one run.

| Input | Memory before, MB | After | Import before, s | After | One change arrives before, s | After |
| --- | --- | --- | --- | --- | --- | --- |
| A list of 2,000,000 | 605 | 60 | 16.5 | 19.3 | 16.2 | 7.7 |
| A stream of 300,000 | 249 | 59 | 15.3 | 16.0 | 14.8 | 2.1 |
| 300 strings of 1 MB | 554 | 84 | 6.8 | 7.3 | | |
| A string of 500 MB, which is refused | 1,270 | 50 | 3.1 | 0.1 | | |
| A hash of 2,000,000 | | 62 | | 52.5 | | 23.8 |
| A sorted set of 300,000 | | 60 | | 13.9 | | 3.8 |

So a large key is copied up to a sixth more slowly than before. It still has one transaction of about 600 arguments in flight; larger ones were not tried, and would help on long links.

## Wrong guesses

- Sent commands were thought free once their slice was empty. The slice kept them, and 300 long strings took 420 MB.
- Reading only streams that have groups again at the switch saved memory. But a first group is not announced, so all three runs that printed the cause verified twice for it. All streams are read again.
- The fault script once restarted the source just after a `FLUSHALL`. The import cannot tell that from a loss, and stopped, as it should. The script now waits until a flush is copied.

## What the checker saw

Eight other runs followed 39,000 to 176,000 random commands each, through 7 to 14 faults, and ended equal. Static inputs were equal but for these, all in streams:

- An entry that `XNACK` released gets a consumer with an empty name.
- Redis 6 keeps no greatest deleted ID, and the copy gets one if a deleted entry is pending.
- Loading such a file, Redis 7 guesses `entries-read`, which the copy leaves unknown. The lag was the same.
- One sample of version 9 states a length of 120 and holds 118 entries. The copy says 118.

Tried by hand, with no test: a replica as the source, a cluster with TLS, a source without `MEMORY`, a busy script, `SWAPDB`, Sentinel's address, the level 3 release as the target,
and a node that was cut off or frozen. A frozen node costs 15 s each time that a connection meets it.

## A second review: files, and large values that change

On 2027-01-09 another model read the decoding of files and the handling of large values, which the first review had written. It ran them against real servers, with the checker in `rig.py`.

| Script | Input | Result |
| --- | --- | --- |
| `edges.py` | Elements at each boundary of size, integers of every width, 12 elements of 1 MiB after 300 short ones, the last possible deadline, IDs above 2^63, and 60,000 deliveries of trimmed entries. Redis 7.0 and 8.8 and Valkey 9.1, live and from a file, with packing raised and with it off. | [U40](bugs/U40-import-misreads-a-cell-of-16383-bytes.md). All else was equal. After the fix, 8.8 and 9.1 were equal too. |
| `churn.py` | Ten keys of up to 9,000 elements are changed, renamed, retyped and expired for 40 s, all through the copy and the following. Three seeds on Redis 8.8 and three on Valkey 9.1, of 2,200 to 3,100 changes each. | Equal, each after one verifying pass |
| `stale.py` | Hashes of 60,000 fields, of which some had expired since the file was saved | Equal, but each pass wrote the expired fields and so rebuilt the hash. They are now left out, as expired keys were: 2 writes in place of 6. |
| `inputs.py`, `samples.py` | The first review's inputs on Redis 6.2, 7.0, 7.4 and 8.8 and Valkey 9.1, and the parser's sample files, with the new decoder | Equal, but for five streams of Redis 6.2. The four that were printed had the greatest deleted ID that is described above. Two samples were not compared, since Redis 8.8 did not load them. |

`TestEveryTruncationAndFlipIsRefused` cuts and flips one file at each byte. The new decoder has itself had no second reader.

Mending the parser's one comparison was not an option, since files of both spellings exist. Rewriting each listpack before the parser saw it would have taken a decoder anyway.
The library now gives only the checksum and the decompression. Redis 8.8 closed the connection when it was asked for such a stream from a file of Redis 6.2, so Redis 7.0 was the reference for that file.

Read, and not staged: a list or stream that grows by more than a page in each round trip to the source is never read to its end. That takes 20,000 elements a second at 50 ms.

## The costs in 0.5.0

With three nodes, Redis and the import all on two cores, 300,000 small keys take about 13 s from a server and 10 s from
a file, of which the last comparison takes 3 to 5 s. [The journal](import-reviewed.md) has more timings.

The import used at most about 200 MB on any one file or server that was tried, with up to two million keys, two million
fields in a hash, or 500 MB in a key. Following also holds the names of all streams, and of keys that have changed and
are yet to be copied. Both sides' copies of a large collection are kept in temporary files, so leave room in the state
directory, or in `TMPDIR` with `--verify-only`. The state also keeps the name of each key that has left the source during
the import, so it grows while you follow a source with many short-lived keys.

A changed key is read whole from the source, and twice from Holdfast. A difference of up to a few thousand elements is
written in place. Beyond that the key is built anew, and Holdfast holds it twice meanwhile. So a busy key with millions of
elements can make the import lag by many seconds. Expiry times are copied as absolute times, so the machines' clocks
must agree.

## What was tried for 0.5.0

Source and target were compared by a checker that shares no code with the import.

| Source | Tried |
| --- | --- |
| Redis 7.0, 7.4, 8.6 and 8.8, and Valkey 9.1 | Every type and encoding, live and from a file |
| Older files | Every type from Redis 6.2, and samples of RDB versions 5 to 9 |
| Redis 8.8 and Valkey 9.1 | Large values that change all through the copy, and files saved with packing raised or turned off |
| Redis 7.0 and 8.8, and Valkey 9.1, single and as clusters of six | Following random writes through flushes, restarts, failovers and resharding, while the import and Holdfast's leaders were killed and its slots moved |
| Redis 7.0 and 8.8, and Valkey 9.1 | Passwords, the user above, and TLS with a client certificate |

Managed services, proxies, and a source on another machine were not tried.
