# Sorted sets, places, sets, lists and streams

2027-01-08. Current. All times are rough: they come from an EPYC that others were loading too, and each was taken once.

## The problem

A dispatch service could not find the nearest free driver, and no queue library ran. Five families of commands were missing. A collection of ten million
must cost what a command touches, ranks included. The nearest of 100,000 drivers must stay quick to find after each has moved 100 times. Every replica must
reach the same bytes and the same count of work, on any processor. And whatever is stored must be read for ever.

## One tree for all four kinds

[Adding a command](../internal/kv/README.md#trees) has the format. It is a B+ tree whose branches count their entries. Its root is in the key's record,
and its other pages are members that are overwritten in place.

| Option | For | Against |
| --- | --- | --- |
| A row for each score, as in Kvrocks | Two small writes | A rank takes a scan. Moves leave tombstones: an earlier trial's read of 200 members went from 60 µs to 400-1,100 µs after 15 to 40 moves each. `Scan` also empties the write buffer. Not built again. |
| Pages for scores, and rows for sets, lists and streams, as first planned | The least bytes written for a push | Three more layouts, each with a small form and a large one. `LINSERT` renumbers rows, `SPOP` has no even draw, and a queue leaves a trail of tombstones at its head. Not built. |
| **One tree** | One format and one test against a model. A small collection is a tree of one page, so no command has two forms. Only `ZSCAN` scans the store. | A write rewrites a page at each height: 3 to 5 KB in a set of 100,000. |

A large sorted set also has a row for each member, because nearly every command begins with a member's score. A set has none: its entries begin with
the member's hash, which is also `SSCAN`'s cursor.

- **Long entries** keep 64 bytes in their page and the whole in a member. A bound between pages can be long too, so it is the same kind of text.
- **Growth at one end** splits off only the new entry, so timers, queues and streams fill their pages.
- **A page that ends as it began is not written.** A driver who moves a short way leaves the counts above unchanged.
- **A missing page ends the command by a panic that `tree.Guard` recovers,** as does a meter that has stopped. The hash's way, to carry on as if the key were
  absent, would need a check after every step of a descent.

### The size of a page

With 100,000 drivers and 500,000 moves, on Pebble (`BenchmarkMovingDrivers`):

| Most bytes | A move: mean, p99, work | Nearest: median, work | Written to disk |
| --- | --- | --- | --- |
| 768 | 34 µs, 117 µs, 57,000 | 53 µs, 128,000 | 126 MB |
| **1,536** | 37 µs, 245 µs, 56,000 | 45 µs, 110,000 | 171 MB |
| 3,072 | 37 µs, 400 µs, 59,000 | 47 µs, 108,000 | 229 MB |

The guess was that this would matter much, and it hardly does: the profile is flat, with a fifth in Pebble's reads and an eighth in decoding. 768 is a little better for moves.
1,536 was kept because a page of 768 holds only two entries of 256 bytes, as a stream's often are, and a range needs twice the reads. That side was not timed.

### At ten million

Medians in µs, from `BenchmarkTenMillionMembers`, before discards were added. The last row no longer fits in the caches.

| Members | `ZSCORE` | `ZRANK` | `ZRANGE` of one | `ZCOUNT` | `ZINCRBY` | `ZPOPMIN` | `DEL` |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1,000 | 2 | 4 | 3 | 5 | 11 | 8 | 16 |
| 100,000 | 2 | 8 | 8 | 14 | 23 | 20 | 27 |
| 10,000,000 | 19 | 53 | 29 | 42 | 110 | 26 | 27 |

## The nearest place

Redis reads nine cells that cover the radius, measures all that is in them, and sorts. So its cost follows the radius. Here one queue holds cells and
places by their distance, or a bound on it. A cell is divided only when its turn comes, and the search stops at `COUNT`. Whether to divide a cell is asked of the branches, so a far
leaf is never read. `DESC` is the same search with the other bound. A search over the tree's own pages was rejected on paper: a page's range of geohashes may straddle half the map.

| Moves of each of 100,000 drivers | 1 | 10 | 40 | 100 |
| --- | --- | --- | --- | --- |
| Nearest within 50 km: median, p99, in µs | 59, 416 | 59, 435 | 56, 566 | 63, 513 |

Package `geo` has its own Taylor series. Package `portable`, which scripts use, is exact but takes about a microsecond a call, and one search makes over a thousand.
A full run compiles `kv` for arm64 and looks for fused instructions. Nothing has been *run* on arm64.

Comparing the search with brute force found one fault. At longitude 180 a geohash has a 54th bit, so a float holds only the even ones, and a cell's bounds rounded into its neighbour.

## Removing a long range

The first version deleted each entry at once, and called the limit on work fair: 12,000 members of a sorted set, or 270,000 entries of a stream. Timing it beside
Redis showed the trap. A stream had grown 200,000 past its `MAXLEN`, and the `XADD` that would trim it failed. A cleanup by `ZREMRANGEBYSCORE` that has once fallen behind would never catch up either.

| Option | Outcome |
| --- | --- |
| Build what stays anew, under a new generation | Kept, for when at most 2,048 entries and 2 MiB stay. It frees all the space at once, but does nothing for half of a large set. |
| Let the keyspace's sweep free unhooked pages | It would free space with no writes. But the sweep knows no kind, and would have to follow `RENAME` and rewrite records. Not built. |
| **Unhook the pages, and let later writes to the key free them** | Any range costs at most a third of what a command may. A sorted set's rows go stale meanwhile, so while there are any, each row is checked against the tree. |

A write frees at least one more entry than it adds. With a fixed amount for each write, large batches outran it; `TestDiscardsDoNotPileUp` shows that.
At first the removal itself spent only a million units on freeing, so that it never needed a permit. A tester then trimmed a list of 109 MB to 1,000 elements, and 108.7 MB stayed.
So more may now stay in a rebuild, a removal spends 16 million, and one that finds nothing to remove spends that too.
**A key that is never written again still keeps its discards until it is deleted.** The sweep would be the whole answer.

## Prices and permits

`BenchmarkHeaviest` has 30 more kinds. The longest transaction of each took 12 to 55 ms, against 26 to 44 for hashes, so the first guesses at the prices stood.
Seven kinds are so large that only 2 to 7 fit, and some of those took less. It has not been run since discards were added.

A wrong guess: that the meter already paced these commands. Each call to the store earns allowance, on the ground that a command's calls follow its arguments. `ZINTERSTORE` and `COPY`
break that. So these commands are *rationed*, and beyond about two million units they need a permit. With 30 clients repeating a `ZUNIONSTORE` that is too much work, on five nodes that shared two cores,
another client's `INCR` took at most 0.24 s and there was no election.

From a slow disk, a walk names the pages of each branch before it reads them, and a wide command has its pages fetched height by height. In the test's model of a disk, such commands wait under 250 times
for 330 reads or many more. **The lookups of `ZINTER`, `SINTER` and the differences are not fetched ahead,** nor are random draws.

## A salvage that loses a member

Dropping the whole key would throw away ten million elements for one page. So a tree checks each page against its parent's count and height, and says that it is damaged only when a command comes to the hole.
A lost *row* leaves no hole: `ZSCORE` would answer nil. So the record counts the tree's own members, `salvage` corrects the total, and a sorted set compares the two before it believes a miss.

## Beside Redis

`bench/collections.sh` gives thousands of requests a second on one key, from 50 clients. Five nodes and the client shared **two cores**, so every write was applied five times on them.
Redis 7.0 had the same cores, `appendfsync always`, no replica and a Unix socket. `SET` and `GET` are there for scale.

| Command | Holdfast, 100 | Redis, 100 | Holdfast, 100,000 | Redis, 100,000 |
| --- | --- | --- | --- | --- |
| `SET` | 9.8 | 31.2 | 9.8 | 13.7 |
| `GET` | 24.8 | 98.0 | 18.2 | 81.1 |
| `ZADD` | 7.7 | 25.5 | 3.2 | 16.3 |
| `ZSCORE` | 21.6 | 84.7 | 16.4 | 78.1 |
| `ZRANK` | 22.7 | 87.0 | 16.4 | 67.4 |
| `ZRANGE` of ten | 21.4 | 87.2 | 14.1 | 45.6 |
| `GEOADD` | 6.7 | 26.7 | 3.4 | 14.6 |
| `GEOSEARCH`, nearest within 1 km | 15.8 | 38.7 | 11.6 | 23.0 |
| `GEOSEARCH`, nearest within 10 km | 15.4 | 40.3 | 8.7 | 0.4 |
| `SADD` | 9.4 | 70.4 | 5.1 | 22.5 |
| `SISMEMBER` | 24.1 | 89.8 | 16.5 | 76.9 |
| `RPOPLPUSH` | 6.8 | 23.3 | 5.1 | 21.6 |
| `LRANGE` of ten | 21.1 | 109.9 | 16.7 | 56.5 |
| `XADD` with `MAXLEN` | 6.8 | 23.2 | 4.8 | 16.3 |
| `XREVRANGE` of ten | 18.2 | 73.3 | 16.4 | 58.4 |

Among 100 members nearly every `SADD` changes nothing, which Redis does not sync. The lists have three times as many elements as their columns say. Holdfast is behind
on everything but the wide search in a large set. In an earlier run, before rations and discards, the large `XADD` failed, and so did the `XREVRANGE` that followed it.
The second was probably refused behind the first's backlog, but the errors were not kept.

## Where the replies differ from Redis 7.0

The comparison sends random commands, a sixth of them spoilt, and compares bytes in both protocols. It also runs them in transactions and scripts, and under `WATCH`. It passes over these:

- `-0`, which Redis keeps only in a large sorted set. The order of a set, and of places when none was asked for. The last digits of `STOREDIST`. The digits of a score in `ZSCAN` of a small set.
- What Redis leaves undefined: `BYLEX` among scores that differ, `GEOPOS` of a score that is no geohash, and `LPOS` with the least `RANK`.
- A cursor that is empty or negative, as for `HSCAN`. `COPY` to another database.

It does not try `XADD *`, trimming with `~` that removes anything, `OBJECT` or `MEMORY`, which have tests of their own. A malformed `XREAD` is refused when it is queued, since its keys cannot be found.

## Left to do

`XINFO`, `XSETID` and `SORT`; `WITHSCORE` for `ZRANK`, from Redis 7.2. A stream's header already keeps the highest deleted and trimmed IDs, for a reader that wants to know of a gap.
Writes [reuse their pages' arrays](dispatch.md); reads still allocate theirs.

## Figures that the manual used to carry

These figures are of `c49f07b`. `holdfast-lab run big-city` times the [dispatch example](../examples/README.md#find-claim-and-tell-the-nearest-driver)'s claim among 100,000 drivers
who have each moved 100 times, at 200 claims and 1,000 moves a second. Five nodes shared 32 idle cores, with 2 ms round trips between zones. This is one run, of 2,000 claims a row.

| Links between nodes | Median | p99 |
| --- | --- | --- |
| Healthy | 6.6 ms | 10.0 ms |
| 30% loss from the leader's zone to another | 7.5 ms | 9.9 ms |
| 30% loss on all | 8.3 ms | 12.9 ms |

`REQUESTS=5000 bench/collections.sh` gives thousands of requests a second from 50 clients, with 100 and with 100,000 elements. Redis 7.0 had `appendfsync always`, a Unix socket and no replica.
**All five nodes and the client shared two cores of a busy machine,** as did Redis in its turn, so read only the larger ratios. Each cell has two short runs.

| Command | Holdfast, 100 | Redis, 100 | Holdfast, 100,000 | Redis, 100,000 |
| --- | --- | --- | --- | --- |
| `SET` | 16.0, 11.3 | 45.0, 21.7 | 11.9, 14.4 | 18.4, 26.6 |
| `GET` | 33.3, 23.4 | 125.0, 86.2 | 27.6, 27.3 | 74.6, 72.5 |
| `HSET` | 13.7, 11.0 | 40.6, 26.3 | 11.2, 12.3 | 20.7, 20.7 |
| `HGET` | 34.7, 29.1 | 128.2, 89.3 | 27.6, 32.5 | 100.0, 125.0 |
| `ZADD` | 8.5, 8.0 | 40.3, 21.6 | 5.5, 5.3 | 16.4, 18.3 |
| `ZADD`, pipelines of 16 | 23.4, 15.1 | 125.2, 178.9 | 16.1, 11.1 | 39.4, 91.1 |
| `ZSCORE` | 20.1, 22.9 | 76.9, 89.3 | 25.4, 23.8 | 79.4, 74.6 |
| `ZRANK` | 22.6, 25.6 | 92.6, 94.3 | 18.1, 16.5 | 83.3, 63.3 |
| `ZRANGE` of ten | 21.2, 24.5 | 87.7, 76.9 | 16.2, 16.6 | 60.2, 50.5 |
| `GEOADD` | 7.8, 7.9 | 29.2, 13.0 | 5.1, 5.8 | 14.2, 24.4 |
| `GEOSEARCH`, nearest within 1 km | 16.1, 18.9 | 45.5, 39.4 | 10.1, 12.0 | 22.4, 23.3 |
| `GEOSEARCH`, nearest within 10 km | 13.9, 16.1 | 40.0, 35.7 | 8.9, 10.0 | 0.3, 0.4 |
| `SADD` | 10.2, 10.7 | 92.6, 70.4 | 7.4, 7.7 | 21.1, 21.6 |
| `SISMEMBER` | 24.2, 23.6 | 125.0, 98.0 | 19.2, 20.2 | 76.9, 90.9 |
| `RPOPLPUSH` | 10.2, 8.5 | 35.7, 27.5 | 7.3, 9.3 | 17.7, 17.4 |
| `BRPOPLPUSH` that need not wait | 7.0, 6.7 | 38.2, 23.7 | 6.1, 5.2 | 19.9, 17.4 |
| `LRANGE` of ten | 21.4, 23.6 | 66.7, 92.6 | 19.4, 18.7 | 90.9, 65.8 |
| `XADD` with `MAXLEN` | 8.1, 8.8 | 24.8, 19.8 | 5.8, 5.0 | 13.2, 15.2 |
| `XREVRANGE` of ten | 19.9, 24.4 | 43.5, 61.0 | 15.6, 16.7 | 57.5, 44.2 |
| `EVAL` of one `ZINCRBY` | 5.6, 6.8 | 26.0, 20.6 | 5.3, 5.6 | 12.3, 16.0 |
| `PUBLISH` to nobody | 34.5, 26.0 | 111.1, 84.7 | 15.3, 27.2 | 41.3, 64.9 |
