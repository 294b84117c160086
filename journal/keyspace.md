# The keyspace

2027-01-04. Current.

## The problem

The layout of `94cc91b` assumed two data types and slots that never move. A hash was one record of at most 2 MiB, which each
command read and wrote whole. Records were in order of hash, so one slot's keys were spread over its whole group. Three string
commands took "not a string" to mean "a hash". A request's pending writes were hidden from range reads. Keys were found by first,
last and step, which cannot describe `EVAL`. Since upgrades must roll from now on, this was the last chance to change all that.

## The design

[Adding a command](../internal/kv/README.md) has the layout. Package `kv/keyspace` owns it, and knows no command.

- **A small hash stays in its record,** up to 128 fields and 4 KiB, in the same bytes as before.
- **A large collection has a store key for each member,** under its slot and a *generation*, which is one of the group's versions.
  Every change rewrites the record, so `WATCH`, expiry and early commit still work by key.
- **Removing a collection only queues its generation.** Sweeps delete the members: one by one up to 512 or 1 MiB, and otherwise
  with one range delete. If 1,024 collections wait, every entry cleans up, and by ranges, so clients cannot outrun the sweep.
- **Fields are in order of their name's hash,** so `HSCAN` has the same kind of cursor as `SCAN`, and shares its code. A name over
  256 bytes is stored under its SHA-256, to keep keys of a megabyte out of Pebble's indexes.
- **Range reads merge the draft in.** They filter and sort its changes, at a price. Other commands pay nothing for that.
- **`restore` converts** an old backup key by key, through Pebble's write buffers, since the keys come out in another order.

What later work can add without changing a stored key:

| Work | How |
| --- | --- |
| Sets, sorted sets, streams | A kind, members with names of its choosing, and a header of its own in the record |
| Scripts, a slot's epoch | A new first byte, then the slot |
| Moving a slot's keys | Its records are one range, and each names its members. Generations cannot clash once the new owner's version is raised above the old one's |
| Its deadlines | Each record holds the time of its expiry entry, so the new owner can make those. The sweep drops an entry that has no record |
| Its request IDs | Each ends with its slot |
| Its `WATCH` versions | Records keep theirs. For absent keys the new owner needs one version for the slot, beside its epoch |

## Options

These were reasoned about, and not built.

| Option | Why not |
| --- | --- |
| A record for each slot now, with its count of keys | A further read and write for each new key. A move can count what it copies. |
| The slot in expiry entries | The sweep needs them by time, and they can be made again from records. |
| Members under the client's key | A key of 4 KiB would be repeated in each, and `RENAME` could never be quick. |
| Always a range delete | Each empties the group's cache of hot keys, and slows reads until it is compacted. |
| Always member by member | Millions of tombstones, written to a disk that may be full, and a position to keep. |
| A draft that is always ordered | Every request would pay for the few that read a range. |
| Large strings apart from their records | A second read for each `GET`. The same header could add it later. |

## Figures

All are from a machine that was heavily loaded by other work.

- Deleting a hash of two million fields kept another client waiting 28 ms at most, and expiring one 72 ms (`test/heavy`).
- 2,000 small `HSET`s in a row, to a hash of 1 MiB, take 2.3 s, and are no longer costly.
- `BenchmarkHeaviest`, on a hash of 500,000 fields: 5,892 `HGET`s take 35 ms, 5,516 `HSET`s 59 ms and 3,858 `HSCAN`s 50 ms.
  31 `HGETALL`s of 10,000 fields take 33 ms, and making 180 hashes of 200 fields 67 ms. So the meter's bound holds.
- A backup of 214 MB by `94cc91b` was converted in 3 s on each node. Its 201,961 keys and their deadlines came back alike, among them
  a hash of 360,000 fields and a field's name of 900 KB, and so did the replies to 2,000 request IDs.

`BenchmarkMachine`, in nanoseconds of CPU for each request, with the state hash left out. Single runs differed by 30%, so the two
versions ran at the same time on one core, six or seven times.

| Load | Least, before | after | Median, before | after |
| --- | --- | --- | --- | --- |
| `SET` | 5,943 | 6,062 (+2%) | 7,733 | 8,028 (+4%) |
| 79% `GET`, 21% `SET` | 2,685 | 2,719 (+1%) | 3,047 | 3,381 (**+11%**) |
| `MCAS` of two keys under `ONCE` | 6,195 | 6,341 (+2%) | 8,381 | 8,666 (+3%) |
| `HSET` of three fields | 4,104 | 4,238 (+3%) | 4,861 | 5,010 (+3%) |

Another 28 runs of the mix gave 8 to 10% more, or about 0.3 µs, so that load misses the aim of 5%. A profile puts part of it in finding the
slot and part in the cache of hot keys, whose keys are two bytes longer. The rest is not explained. The state machine alone, in
`BenchmarkApply`, was within noise: from 13% less to 7% more.

## Wrong guesses

- **Finding the slot is free.** The first version cost 5 to 8%. The CRC took 50 ns a key, and the function that finds keys made a
  list for each `MCAS`. The CRC now takes four bytes at a time, and the function returns a part of the arguments and a step.
- **`SCAN` can go on widening its range to get past deleted keys.** That relied on their being spread evenly by hash, and now one slot
  may hold them all. `ScanSome` counts what Pebble passes, and lowers the iterator's limit. Pebble does not promise that this works,
  so a test watches it. If it stopped working, pages would be slow but right.
- **A key is costly to read, or it is not.** After one `HGETALL`, an `HGET` had to wait for a permit. The executor now remembers reads and
  not keys. Remembering reads of several keys too failed `TestAFloodOfLargeReadsGetsNoSmallWriteShed`, so it does not.
  That test also failed with `GET` in the place of its `MGET`, which was [a bug](bugs.md) in how remembered reads were counted, and is fixed.

## What got worse

- One command can change about 5,900 fields of a large hash, and `HGETALL` can list about 250,000. A hash of 2 MiB with tiny fields could
  take 32,000 and list 419,000. A large hash no longer lists its oldest field first.
- `HGETALL` steps over deleted fields until Pebble has compacted them, and that has no price. `HSCAN` outside the log is bounded.
- Two million keys with one deadline were swept in 123 s, against 86 s on another day. Their expiry entries are no longer in the order
  of their records, which may be the cause.
