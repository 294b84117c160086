# Moving slots

2027-01-08. Current.

## The problem

A slot stayed in its group for ever. On 600 nodes the hottest group took 18 times the median's load, and nothing could be done about it. A move must keep everything that a client can
see, give the slot one server at a time, pause it for under 100 ms, copy 50 MB a second, and survive the death of anything that drives it. Growing from 12 groups to 24 moves 8,192 slots,
so one move takes many. How nodes find a slot afterwards is in [routing](routing-moves.md).

## The design

[The design](../docs/design.md#changing-the-cluster) has the outline, and `kv/movesteps.go` the steps. One argument carries most of it: **a parcel is right whenever it was read.** A key
that has not changed since Begin is right in the first pass. Any other is sent again for its last entry in the journal, with the value that it has then. So a move needs no snapshot, and two leaders
may drive it at once. Each parcel names the checksum of the one before, and the target takes only the one that continues its copy.

Steps are ordinary requests, and the mover is only a client of the origin. It thus got routing, relays, hedges, pacing by the slowest follower and full disks for nothing. A group that has never
been in a move has no record, and pays a comparison of the request's first bytes and two tests for nil.

| Trap | Rule |
| --- | --- |
| A follower acts on the release before its leader knows of the commit | The release's scope is the whole group, so it holds every read. Parcels name a dummy key. |
| A reply is lost at the source, and the retry goes to the target | Both kinds of ID travel, and go through their table, whose cells would otherwise call them new. |
| The target's clock is behind | Adopting raises its clock, and its floor of IDs. The release waits until the clocks agree within a second. |
| Versions of watches, and generations of collections | Adopting raises the version, and the claim keeps it for watches on absent keys. |
| A sweep edits a half-copied or a released slot | It passes over slots that the group does not serve, and comes back to those that are arriving. |
| Deleted collections wait in the source's queue | The release hands those items over. Their members would otherwise stay for ever. |
| `FLUSHALL` | At the source it is an entry of the journal. At the target it restarts the copy, which works even after the release. |
| Nobody knows how many keys a slot has | The target counts what it takes, and the source subtracts that. In between it refuses `DBSIZE`. |
| The slot comes back before its old pairs are deleted | The group opens no such move until it has forgotten the last. |
| The source's leader has wrong data | See below. |

Each has a planted defect in `test/mutation/testdata/*-moves.rules`, and `test/model/handover` has thirteen more.

## Options

Those that lost were reasoned about, and not built.

| Question | Chosen | Others |
| --- | --- | --- |
| Where are changes listed? | In the group's data | In the leader's memory, a failover after the release would copy everything again while clients wait. |
| Keys or values? | Keys | Values need no reads, but a small write to a value of 1 MB would add 1 MB. |
| How do replicas agree on what is sent? | Each packs every parcel, and stores its checksum. The release waits for a majority's running hash. | A digest of the slots needs a view that is held for the whole move, and says nothing of the journal. The price of ours is five reads in the place of one, and up to a second of waiting. |
| When are expiry entries made? | With each record | Afterwards would need a second pass, and a state in which keys have none. |
| Which slots does a group have at birth? | The first step tells it | An entry at `finalize` would touch every group for the sake of few. |

## Figures

**The aims of 50 MB/s, and of a p99 within twice the usual, are not shown to be met.** `spikes/moving-slots/measure.py` moves 4,096 slots between two groups on ten processes, under 5,000 requests a second. These are six moves
each, on 16 cores of a virtual machine, with the second pace below. Times are in milliseconds, for the worst of three probes.

| Values | MB/s | p99 before | p99 meanwhile | Longest request |
| --- | --- | --- | --- | --- |
| 1,000 bytes, 314 MB | 22 to 27 | 4.4 to 8.1 | 12.3 to 16.3 | 16 to 32, and once 156 |
| 100 bytes, 138 MB | 11 to 14 | 8.9 to 11.0 | 12.0 to 17.8 | 24 to 57 |

No probe failed or got a wrong answer. With parcels of 32 KiB, no run finished in its 55 s. A second benchmark, of the present pace and of parcels of 256 KiB, gave nothing: every run passed its limit of 31 s, on a host that
was oversubscribed. The two took 5.7 core-hours. **So the present pace has not been timed on a quiet machine.** On a very busy one, widening the window took one move from 11 to 21 MB/s, and the p99 from 32 ms to 49. A node spent about 20 ms of
processor time on each megabyte, load included, and 30% of it in system calls.

Three paces were built.

1. Halve the window if a parcel takes 250 ms more than four times the quickest. Clients would wait in that queue.
2. Also shrink it to one parcel while they take twice the quickest. Syncs alone vary by that much, so a trace showed it held at two parcels.
3. **Chosen:** one rule, which allows 25 ms more than twice the quickest, with parcels that shrink with the window.

In the simulator, which has no processor time, this is the p99 of writes to the target's own slots. It is 4 to 10 ms without a move, and 17 with loss. No request failed, and no leader changed.

| Limit | Parcels of 128 KiB, and 25 ms | Chosen |
| --- | --- | --- |
| None | 5 | 5 |
| 30% loss | 11 | 12 |
| Target's disks, 10 MB/s | 79 | 41 |
| Lines of 100 Mbit/s | 82 | 40 |
| 10 Mbit/s | 477 | 53 |
| 2 Mbit/s | 991 | 171 |

There the longest request to a moving slot took 20 to 24 ms on links of 1 ms, with or without 30% loss, and 400 ms on links of 40 ms. On five real processes with 30% loss and 2,000 requests a second, the longest freeze was 63 ms.

## Wrong guesses

- **A majority's running hash vouches for what was sent.** It vouches for what the present leader packed: [M30](bugs/M30-a-dead-leaders-wrong-parcel.md).
- **A log never forgets.** An operator may let it: [M32](bugs/M32-a-group-forgets-a-move.md).
- **The first pass ends by itself.** IDs are in order of date, so at a low rate it chased new ones for ever, while the journal grew. It now stops at the last date that was stored at Begin. A move whose journal outgrows
  what it has sent by 256 MiB also counts as stalled.
- **Reading ahead is free.** With every parcel rehearsed six parcels ahead, that was 19% of all ten nodes' processor time. One in four, twelve ahead and with no copying, was 10%, on smaller values.
- **The simulator allows a watch on an absent key to abort.** Its comment says so, but at level 4 it never saw a key as absent. Five of the first 200 cases failed on that. It now allows it where slots move.
- **What the target adopts can be compared after the entry.** Clients' writes that were waiting follow the last parcel in the same entry.

## What is left

- A watch on an absent key aborts if its slot moves before `EXEC`. Notes of removals are shared by all of a group's slots, so exactness would mean sending and keeping all 65,536 with each move.
- The source's expiry entries and request IDs for the slots stay until their time comes. So do a target's after an abort.
- An aborted move keeps its source from beginning another until the target has answered, or has been removed.
- Below level 5 ([X3](bugs/X3-a-move-takes-the-targets-clock-ahead.md)), adopting may move the target's clock on by up to a second. A key expires early by that only if most of the source's clocks are fast.
- Below level 5 ([X19](bugs/X19-a-moves-last-parcels-are-unconfirmed.md)), the parcels of the last second are not confirmed before the release. They hold only values that were just written.
