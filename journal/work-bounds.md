# Bounds on work

2027-01-04. Current, except that large hashes are now [stored by member](keyspace.md).

## The problem

Requests and replies had limits on their size, and a transaction on the bytes that it moved. A reading of `94cc91b` found
that none of these bounds what a command *costs*. Fifty bytes of `SETRANGE` write a megabyte. A pattern of 256 bytes takes
256 steps at each byte of a name. `INCRBYFLOAT` by `1e-4900` took 3 ms to print "0". An entry could hold hundreds of such
commands, a follower applied a megabyte of entries before it committed anything, and a restart applied them all again.

## The design

**One meter** (`kv/work/meter.go`). Everything that can take long has a price, in units of about a nanosecond: calls to the store,
bytes, hash fields, steps of a pattern, digits. An entry or a read may spend 48 Mi units. Every request runs on a draft, so
a command that is stopped half way needs no care of its own. A new command, or a script, has only to call `Charge`.

**Refused, or postponed.** A request that could not run even alone gets `ERR`, which is recorded under its ID. One that only
found its entry full leaves no trace, and the leader proposes it again, alone. So batching never fails a command.

**Turns** (`core/costly.go`). A bound on each entry is not enough: 256 entries of 50 ms hold a group for 13 s. So in an ordinary
entry a request has only a small allowance, which grows with its size and its keys. One that needs more is postponed. The leader
proposes those in marked entries, one at a time, and none while the node is still applying one for any group. Only the leader
that proposed an entry proposes its requests again. If the next did too, one could refuse a copy that the other ran.

**Steps.** The executor returns after a bounded amount, and the node commits if that is due. At most two of a node's groups
apply marked entries at once, which bounds a replay of 120 groups.

**A stall is one call.** A state machine counts as stalled only while it waits in a single call to the disk (`node/diskcalls.go`).

**Sweeps are paced** (`core/sweep.go`). Clients' entries sweep only in proportion to the deadlines that they set. A backlog is left to
entries of its own, after each of which the node rests four times as long as a sweep takes.

**A window for large requests** (`core/window.go`). An origin has 12 MiB of them under way at most, and 4 MiB for one group. It now has less [if the cluster is slow](long-turns.md).

## Options

| Option | Why not |
| --- | --- |
| A time limit | Replicas would stop at different points. |
| The leader estimates the cost before proposing | The cost depends on data that earlier entries have yet to change. |
| Refuse whatever does not fit in its entry | A client's command would fail because of its neighbours. |
| End a batch at its first costly command | By the prices, a pipeline on a hash of 50 KB would take a round of consensus for each command. The whole batch now waits for a turn. |
| A budget that refills by the log's clock | It bounds a replay too, but waiting requests would go round the log until it had refilled. Not built. |
| Large values stored apart from their keys | It would make `EXPIRE` and `STRLEN` cheap, but not bound anything. It belongs with collections stored by member. |

## Figures

`HOLDFAST_FULL=1 go test ./test/heavy -v`: three nodes and the clients on four shared cores of an EPYC. *Wait* is the longest that
another client's small write to the same group took. The test kills a node at 4 GB. "After" includes the gateway's new bounds.
Each figure is one run, and a range is three.

| Case | Peak MB, before | after | Wait, before | after | Elections, before | after |
| --- | --- | --- | --- | --- | --- | --- |
| Read-only transaction of 60 patterns | 49 | 48 | over 60 s | 28 ms | 1 | 0 |
| 8 patterns and a write | 48 | 49 | 9.8 s | 26 ms | 0 | 0 |
| 60,000 `INCRBYFLOAT` | 107 | 68 | over 60 s | 65 ms | 0 | 0 |
| 60,000 `SET … EX` | 150 | 68 | 698 ms | 73 ms | 0 | 0 |
| The 209 KB pipeline, then restarts; 1 group | killed | 319 to 372 | 6.6 s | 68 to 86 ms | | 0 |
| The same, 120 groups | killed | 312 to 407 | 4.2 s | **171 to 275 ms** | | 0 |
| 120 costly commands in a pipeline, all served | 83 | 86 to 98 | 105 ms | 16 to 21 ms | 0 | 0 |
| A follower catches up on 2,000 `HSET` to 1 MiB | killed | 163 | | 20 ms | | 0 |
| The same with `GETEX` | killed | 316 | | 37 ms | | 0 |
| 400 connections set 1 MB, 1 group | 936 | 559 | 869 ms | **166 ms** | 0 | 0 |
| The same, 12 groups | 788 | 686 | 544 ms | **272 ms** | 2 | 0 |
| 400 connections get 1 MB, 1 group | 500 | 351 | 141 ms | 61 ms | 0 | 0 |
| The same, 12 groups | 362 | 330 | 144 ms | 94 ms | 0 | 0 |
| Two million keys expire, 12 groups | 431 | 422 | 606 ms | 91 ms | 4 | 0 |

The waits in bold come from many commands at once, which between them use all four cores. In 10 s the 400 connections had 48
and 213 writes served before, and 698 and 861 after; none now ends as `UNKNOWN`. With five nodes on the same cores, their peak
fell from 1,187 MiB to 524, and their elections from 9 to none. A second run of the whole table was alike, but for three waits:
188 and 433 ms under the 400 writers, and 103 ms during the expiry.

`BenchmarkHeaviest`, in `internal/storage`, times the longest transaction of each kind that the meter allows, with its commit:

| Kind | Commands | ms |
| --- | --- | --- |
| `GET`, `SET`, `SET … EX`, among 500,000 keys | 10,954; 5,860; 3,901 | 62; 59; 71 |
| `STRLEN`, `SETRANGE`, `GETEX` of 1 MiB | 47; 11; 7 | 21; 41; 32 |
| `HGET`, `HSET`, `HGETALL` on 419,000 fields | 4; 1; 1 | 21; 30; 24 |
| `INCRBYFLOAT` of ordinary, tiny and huge numbers | 5,313; 8,125; 140 | 17; 32; 25 |

**What it costs.** The meter and the draft add 0.1 to 0.2 µs to a write on each replica. Five runs of `bench/cost.sh 5:12` on each side
of `f3cc0f4` gave means of 556 and 557 µs an operation, with single runs from 477 to 598. A small write to a large key takes two rounds
of consensus: 2,000 in a row took 13 s, against 8 s. Two million keys are swept in 86 s, against 53 s.

## Wrong guesses

- **A change to a key costs 2 µs.** With its commit it is 4 to 6. At the first prices the longest transaction took 105 ms.
- **The meter makes it needless to remember which keys are large.** Finding out again loads the value, and cost over a third of the
  throughput of large reads. The memory came back.
- **Two turns at a time for each leader are few enough.** With 120 groups every node also follows the others' turns. They queued
  there, and a small write waited 1.4 s. Now a node gives none while it is applying one.
- **Mass expiry hurt through long entries.** Each was only 256 keys. It was twelve groups sweeping at every tick, with no rest.

## What is not bounded

- **Reads from the disk.** They differ between replicas, so they have no price. A random read took 0.12 ms here, so 800 keys that are in
  no cache make 100 ms, and the longest `MGET` would take 1.3 s. We did not stage it. Sixteen reads at once were only three times as
  fast, so we built no prefetching at first; [K65](bugs/K65-cold-keys-hold-a-group.md) added it. It causes no election, since each read counts as progress.
- **Deleted deadlines.** `SCAN` ends its page when it steps over many deleted keys. The sweep cannot, since it must do alike everywhere. After
  millions of keys with deadlines are deleted, it may step over them all until Pebble has compacted them.
- **Pebble's own stalls.** When its write buffers are full, all of a node's groups wait to commit. Under the pipeline we saw 0.3 s.
