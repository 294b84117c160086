# What damage costs

*Partly overturned: a replica without data counts for no commit ([S1](bugs/S1-replicas-without-data-count.md)). For reads that fail, see [S2](bugs/S2-failed-read-drops-keys.md) and [S4](bugs/S4-unreadable-sector-stops-every-start.md).*

2027-01-04.

## The problem

A node that met a bad checksum in its data set its whole store aside, log and votes included, and came back empty. One flipped bit on each of
three nodes, in three different groups, left every key with four good copies. A routine backup then read all three, three nodes of five came
back empty, and all twelve groups stopped for good. The defence did far more harm than the fault. It also kept the old store, so a disk that
was over half full had no room to rebuild.

## How far does a bad table reach?

All of a node's groups share one Pebble database, whose tables held the keys of many groups. A table fresh from a flush held all of them.

| Option | For | Against |
| --- | --- | --- |
| Give up every group within the table's bounds | No change to the layout | A new table costs every group. To cut a group out of a shared table Pebble reads it, and if that read fails it drops the rest of the table without an error (`determineLeftTableBounds`) |
| Repair the bad block's keys from a peer | Copies kilobytes | Needs the peer's data at the same log index. A lost tombstone brings back keys from below, and a bad index block has no known keys |
| One database for each group | Isolates the manifest too | 120 write buffers, manifests and compaction queues on a node; a flush of each before the log can be cut |
| **One database, and no table that spans groups** | One rule, by Pebble's `SpanPolicyFunc`. A whole group is excised without reading anything | A flush writes and syncs a table for each busy group. The manifest is still shared |

Only the last was built. Its cost, on five nodes of 120 groups each that shared four cores of a busy machine, in 25 s of pipelined 1 KB writes:

| | Writes | p99 of other writes | Tables on a node |
| --- | --- | --- | --- |
| Before `6561205`, two runs | 171,000 and 210,000 | 222 and 193 ms | 76 and 73 |
| After | 191,000 and 152,000 | 212 and 255 ms | 303 and 367 |

The runs differ more than the versions do, so a loss of a tenth cannot be ruled out. A node with one replica has the same tables as before.

A compaction that trips on the damage is one more reader: it condemns the group, whose tables are gone a flush later. Pebble then avoids the
lower tables of that compaction for five minutes, and merges the top level with itself meanwhile. A damaged manifest, which only a start reads, still costs
all of the node's data, but no log or vote. A missing table used to fail Pebble's check at the start, and so counted as that too; we now make the check ourselves.

## What does a replica without data do?

| Option | Why not |
| --- | --- |
| Come back empty and suspect, for that group only | It throws away a sound vote. With two nodes down, one bit stops the group for good |
| Keep every entry until the snapshot is in | The log is in memory, and is restated at each checkpoint. At its bound the replica would stop acknowledging, just when it is needed |
| **Go on as a follower whose state machine does nothing** | Chosen. Its log is trimmed as usual, so it counts for no commit until the snapshot arrives. At first it did count, which [lost acknowledged writes](bugs/S1-replicas-without-data-count.md) |

Three things follow.

- **The log must say where the replica stands,** since the data no longer can. Each checkpoint now has each group's position and members. No flag is stored:
  a log with a position, and no data that reaches it, *is* lost data. That replaced the rules for a gap in the replay, and also covers a data directory that was rolled back by itself.
- **Appends go on during the snapshot,** so the snapshot is older than the replica's log, and Raft has no use for it. The replica installs it anyway and applies
  the later entries again. Appends pause for the last round of the transfer, so that those entries are few. If the log has left the snapshot behind, it is refused and another is sent.
- **It may have to lead.** If it alone has the last committed entry, nobody else can be elected. So it ranks last, takes no writes, and hands over when another voter has its log.
  The first version waited for a proven heir. After a power cut there may be none until a lagging voter gets a snapshot, which this leader cannot send. The simulator found that in case 131
  of `TestDamagedData`; it now resigns after a second regardless. All 3,000 cases pass.

## The damaged data

Deleting it at once would let one bit destroy the only copy, in a group of one or after a fault that hit every replica. Keeping it for the operator fills the disk. So its tables
are hard-linked into a database of their own, which takes no more space, and that is deleted when a snapshot has replaced it, or when one has begun to arrive and does not fit beside it.
Sound data that is out of date gives way by the same path, if the snapshot is newer and would then fit.

## The scrub

It checks each table's file with Pebble's own `ValidateBlockChecksums`. Iterating over the keys would miss filters and shadowed blocks, and trust the block cache. It reads past the page cache, which
may hold a good copy of a bad sector. It reads twice before it condemns anything. A steady 8 MiB/s from every node would be a real load on a shared disk, so it rests seven times as long as it worked.
It also checks the log's current segment, and mends that from memory. It does not check the manifest, since Pebble offers no way to have one written afresh.

## Measured

Five processes, twelve groups, 520 MB on each, with writes going on throughout:

| Fault | Before | Now |
| --- | --- | --- |
| Three bits on three leaders, then a backup | every group stopped for good | the backup finished; no error; the slowest of 22,624 writes took 51 ms |
| Two bits, then a third node's disk is lost | every group stopped for good | all rebuilt within 30 s; the slowest write took 372 ms; two connections to the killed node broke |
| Three bad tables on a disk 57% full | never rebuilt | rebuilt, and 57% full again |

## Wrong guesses

- `doctor` first called a disk failing after three findings. Three bad tables from one accident then left it complaining until a restart. It now does so only if the same replica's data fails twice.
- One flipped bit in the identity file also cost everything. The file's checksum can find a single bit, so that is now mended. Worse damage to it still sets the directory aside, since nothing then says whose it is.
