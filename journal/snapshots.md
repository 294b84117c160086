# Snapshots

A replica can be 17 GB, on a node with 1 GB of memory and a link that loses 30%. So a snapshot must
be streamed at both ends, must outlast an outage, and must replace the old data all at once.

## What is sent

Sending Pebble's own files would be cheapest, but all of a node's groups share them, and it would
tie peers and backups to one version of Pebble. We send keys and values, in chunks whose checksums
each continue from the last. A backup is the same stream. Only this way was built.

The source is an open iterator. A `pebble.Snapshot` is the obvious choice, and would have been a
silent disaster: the excise behind Install and Drop removes keys from open snapshots too, so a
replica dropped in mid-transfer would have sent part of its data under valid checksums. The price
is that a waiting snapshot pins write buffers and files.

## How it lands

The receiver writes tables of 64 MiB into `staging/`, and one ingest-and-excise swaps them in, with
the applied index among the keys. A crash leaves the old data or the new. Two traps, both found by
reading Pebble's source:

- An ingestion that overlaps a write buffer may be queued behind it, and is then recorded only in
  the write-ahead log. Ours is off, so Install would have returned before it was durable. That
  feature is disabled.
- Without it, Pebble flushes while holding up the commits of all groups. We flush first.

Install then logs a record, which moves the seal ([log.md](log.md)). Drop logs one before and one
after, so that Open can tell an unfinished Drop from lost data.

## The courier

The link already resends packets and sets the pace, so the courier adds only what it lacks: order,
a window of 64 pieces of 60 KiB, a rate limit, and patience. Receipts are sent by the goroutine that
writes the tables, so a slow disk slows the sender. A silent receiver gets empty probes, not data.
Both ends keep their place for two minutes of silence. Shipments are limited for each peer and not
overall, or one dead peer would hold every place for that long.

Resuming across a *restart* of either end would need the snapshot kept on the sender's disk, and
was left out: the sender notices the restart, and the transfer starts over. A receiver that is short
of space refuses, since waiting would take every freed byte from the log.

## Measured

`journal/spikes/storage-size` sends a 17 GB replica between two stores in one process on four
cores, with no network between them, so this is the ceiling that storage sets:

| Cache | Time | Rate | Install | Peak memory, both ends together |
| --- | --- | --- | --- | --- |
| 256 MiB | 76 s | 224 MB/s | 38 ms | 783 MiB |
| 192 MiB, the default | 66 s | 257 MB/s | 29 ms | 564 MiB |

`TestCourier` runs in fake time through reordering, duplicates, 30% loss of whole messages, a
minute's outage, a restart and a full disk. It checks what arrives, and that resuming sends little
twice. It says nothing of the rate over a real lossy link.
