# Request IDs, expiry and WATCH

## The problem

A write must run at most once, though its client and our own nodes both resend it. In our trials
([research](research/clients-and-libraries.md), A2) stock clients sent one `INCR` up to 17 times over
dropped connections. The memory of past writes must be bounded, the same on every replica, and cheap:
it is consulted for every write, on every replica, on one goroutine for each group.

## IDs that date themselves

| Option | Verdict |
| --- | --- |
| Sessions with sequence numbers, as in the Raft thesis | 20,000 clients by 120 groups is 2.4 million sessions, and stock clients cannot open one. Not built. |
| Opaque IDs, keeping the latest N | A forgotten ID looks new, so a late retry runs twice. Not built. |
| UUIDv7, kept for a window | Chosen. An ID too old to be remembered says so itself, and is refused. |

Records are stored in order of date, so one range delete forgets all the old ones. It runs each half
window, so a group holds at most one and a half windows of IDs, and an idle group ends with none. The
date swept up to is stored too. Otherwise a backup restored with a longer `id_retention` would take
forgotten IDs for new ones.

Plain writes get an ID from the node that receives them, kept for a minute in a space of its own. That
is what lets a node resend through an election.

Errors are recorded like any reply. Suppose `INCR` fails on a text value, the key is deleted, and a second
copy is further down the log. Without the record it would run, after the client was told "not applied".

## Not asking the store about a new ID

Nearly every ID is new, and looking it up would double the store reads of a `SET`. The first idea was
to remember the latest date stored: anything later is new. But IDs share milliseconds and arrive out of
order, so that hardly ever helps. A set of recent IDs would work, but needs generations, a watermark
and an argument for why it is complete.

What we kept is the first idea, many times over: IDs hash into cells, and each cell remembers the latest
date in it. There is nothing to evict, and a restart sets one cell from the stored latest date. The
table doubles while too many new IDs reach the store, up to 128 KiB, and is freed when the group has no
IDs left. It only ever skips a read that would have found nothing, so replicas whose tables differ
still agree.

Share of 100,000 new IDs that had to be looked up, from a cold start, on synthetic dates
(`go test -v -run NewIDs ./internal/kv`):

| Writes a second to the group | IDs late by up to | One latest date | Cells | Cells used |
| --- | --- | --- | --- | --- |
| 300 | 20 ms | 48.5% | 0.9% | 128 |
| 300 | 2 s | 94.8% | 3.0% | 16,384 |
| 100,000 | 2 ms | 99.0% | 2.6% | 8,192 |
| 100,000 | 10 ms | 99.0% | 3.4% | 16,384 |
| 100,000 | 100 ms | 99.2% | 14.9% | 16,384 |

A busy client whose clock runs far ahead fills the cells with late dates. That costs reads, and no answer.

## What a write costs

The machine alone, over a store that is a Go map, on one core of a shared machine
(`go test -run XXX -bench Apply -cpu 1 ./internal/kv`). One store write in each row is the ID's record.

| Command | Store reads | Store writes | Time | Allocations |
| --- | --- | --- | --- | --- |
| `SET` | 1 | 2 | 267 ns | 0 |
| `SET ... EX`, on a key that has a deadline | 1 | 2 | 356 ns | 0 |
| `INCR` | 1 | 2 | 393 ns | 1 |
| `MCAS` of two keys | 2 | 3 | 414 ns | 0 |
| `HSET` of two fields | 1 | 2 | 359 ns | 0 |

An idle machine takes about 250 bytes; buffers come from a pool that all groups share. `SET` reads the
old record to keep `DBSIZE` exact and to find the key's place in the expiry index. That read is the
next thing to question if the store turns out to be the limit.

## Expiry

A key is expired when the log's clock says so. A read that finds a deadline between the log's clock and
the present goes through the log. Answering "absent" by itself would be faster, but a next leader with a
slower clock would bring the key back.

Drivers refresh their deadlines all the time, and moving an index entry on each refresh would make
three store writes of one. So a later deadline leaves the entry where it is, and the sweep moves it when
it gets there.

## WATCH on a key that is absent

A key's version catches a value that changed and changed back. An absent key has no record to hold one.

| Option | Verdict |
| --- | --- |
| One "last deletion" version for the group | Any deletion aborts every such transaction, so a busy group starves them. Not built. |
| A tombstone for each deleted key | Exact, but needs a second sweep, and a limit on how long a `WATCH` lasts. Not built. |
| 65,536 "last deletion" versions, chosen by hash | Chosen. Bounded with no sweep, for one more store write on each deletion. With 100 other deletions between `WATCH` and `EXEC`, 0 of 1,000 transactions aborted; 1.5 were to be expected. |

## An ID for a transaction

`ONCE id EXEC` reads well, but client libraries send `EXEC` themselves and offer no way to wrap it. They
can all queue a command, so an `ONCE` queued inside `MULTI` covers the whole transaction. The check for
"other arguments" leaves out the watched versions: a retry has lost its watches, and must still get
the first reply. We once advised it to `WATCH` again, which [loses updates](bugs/A2-retry-of-a-watched-transaction.md).

## Outcomes that leave no record

A request has a scope, and may end *unrecorded* or in the *wrong group*. A model that had not written those reviewed them, and found one fault, which is below. It only read the scopes.

`NOSCRIPT` is unrecorded, and so is a blocking pop that finds nothing. For the first, the reviewing model sent 360 IDs eight times each, as `EVALSHA` or `EVAL` through any of six nodes, with loss, jitter and crashes of the leader. Of the replies 957 were `NOSCRIPT` and 214 `UNKNOWN`.
No script ran twice, or after nothing but refusals. Whoever adds to these uses must see to two things:

- **Slots must move with their IDs, internal ones too.** The owner is checked before the ID is looked up. An origin that hears "wrong group" for one attempt sends the next to the new group, although an earlier one may have been applied in the old.
- **An unrecorded reply can be stale.** A follower answers its client before the leader has applied the entry. A retry that comes at once may join the first copy at the leader, and get its reply without running. That is harmless for `NOSCRIPT`.
  For a pop it was [a wrong answer](bugs/A20-retry-shares-an-empty-pop.md), so no copy shares a null. Any other reply that says something of the data needs the same care.

## How it was checked

- 200,000 random steps against `redis-server` 7.0.15, with transactions on two connections and real
  expiry. A Lua model stands in for the commands that it lacks. There were two mismatches, both the
  test's: it put a value where a key belongs, and it compared the order of a large hash's fields, which
  Redis leaves open. Redis is now set to keep that order.
- Random logs replayed with crashes and reopenings give the same replies and byte-identical stores.
- 45 s of fuzzing each for commands and for raw log bytes (1.2 million runs each) found nothing.
- Tests that pass at once prove little, so we planted 14 bugs by hand. Three survived: the sweep lowering
  a shared deletion version, the sweep skipping keys added at the very time it was waiting for, and the
  sweep's budget not being saved. Each now has a test that catches it.
