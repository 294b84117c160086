# The log, the data and the seal

Every write waits for a sync on three machines, so the log's latency is the floor under the
system's. One test disk gave 3,700 syncs a second to a growing file and 10,100 to a file written
beforehand ([research/disk.md](research/disk.md)). All figures below are from one 32-core virtual
machine (ext4, virtio) that was busy with other work, so trust only the large differences.

## Our own log, or the log in Pebble

Keeping entries in Pebble needs no log code, and CockroachDB does it. Both were built:
`cd journal/spikes/pebble-log && GOMAXPROCS=4 go run .` appends 200-byte writes, syncs, applies them
to Pebble and truncates, for 6 s a row. Latency is that of one synced append, in ms. Each cell gives
two runs; the second was after compactions had been tuned on our side only.

| Groups | Writes/s | Log | p50 | p99 | max | CPU µs/write | Disk bytes/write |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 500 | own | 0.17, 0.53 | 0.40, 12.0 | 1.2, 16.2 | 307, 379 | 4,533, 3,533 |
| 1 | 500 | Pebble | 0.30, 0.66 | 0.58, 2.7 | 2.9, 5.5 | 388, 403 | 4,634, 4,485 |
| 40 | 500 | own | 0.17, 0.29 | 0.36, 2.0 | 1.0, 28.1 | 279, 302 | 4,537, 4,388 |
| 40 | 500 | Pebble | 0.31, 0.30 | 0.53, 0.59 | 1.5, 1.9 | 410, 411 | 4,625, 4,632 |
| 1 | 100,000 | own | 0.19, 0.15 | 0.64, 0.47 | 5.1, 1.2 | 7.7, 4.9 | 688, 584 |
| 1 | 100,000 | Pebble | 0.39, 0.33 | 1.83, 0.71 | 15.0, 13.9 | 9.1, 7.9 | 830, 817 |
| 40 | 100,000 | own | 0.29, 0.16 | 0.97, 0.48 | 8.3, 1.1 | 13.1, 8.3 | 862, 781 |
| 40 | 100,000 | Pebble | 0.69, 0.39 | 1.75, 0.80 | 23.5, 18.7 | 16.7, 11.8 | 1,150, 1,225 |

The second run began at a load average of 98, and in its first rows our log has the worse tail.
Otherwise ours halves the median, has a far shorter worst case under load, and saves a sixth to a
third of the CPU. That is a modest gain, and Pebble would have been a fair choice. What decided it
is failure: in Pebble a write stall holds up votes and appends as well as applying, and one damaged
block takes the log with the data. With our own frames, damage keeps the good prefix.

## How a frame is written

One frame for each sync, packed end to end. Padding frames to 4 KiB would be simpler, but at light
load would use up segments sixteen times as fast. So the last, partial block is written again with
the same bytes, which is safe if a sector is never half written.

Filling whole segments with zeros at birth would cost 600 nodes 19 GB before their first write.
Instead a new file is filled 128 KiB ahead of its end, and later segments reuse earlier files.
`go test ./internal/storage -run - -bench Append`, with each part switched off in turn, gave these
µs for a 256-byte append (two runs):

| Direct writes | Fill ahead | p50 | p99 |
| --- | --- | --- | --- |
| yes | yes | 110, 104 | 299, 250 |
| yes | no | 164, 111 | 390, 304 |
| no | yes | 116, 112 | 251, 260 |
| no | no | 124, 116 | 376, 363 |

We had expected the threefold gain of the research table. Most of that comes from packing, since
only one small append in sixteen then needs a new block. Filling ahead trims the p99. Direct writes
are within the noise; they stay because they keep a log that is never read out of the page cache.
With 64 KiB appends, which change segment every 512 syncs, the worst of 24,000 took 0.9 ms.

## Truncation

The first plan tracked each group's highest index in each segment. It has a hole: a group that has
lost its majority holds uncommitted entries for ever, and would pin the log for its busy neighbours.

So every segment opens with a *checkpoint*: each group's ballot and its unapplied entries, which
are in memory anyway. It shares a frame with the next append, and costs no sync. When the segment is
half full, a background goroutine has Pebble flush, and renames the previous segment to be the next.
There is nothing to track, and no file operation on the path of a write. If the flush is slow the
segment just grows: the log is 64 MiB as a rule, and reached 170-210 MB when written at 200 MB/s.

It made recovery simpler too. Segments need not chain, and Open asks one question of each group: do
its entries join its data? If not, the data is older than the log, and the node is suspect.

## What Open makes of a disk

| Found | Result |
| --- | --- |
| A torn last frame that the seal never reached | dropped; trusted |
| A bad frame with a good one after it | the prefix is kept, the file set aside; suspect |
| A log that ends before the seal, or of another epoch; no seal | suspect |
| No log, or data older than the log's start | the data is kept; suspect |
| Damaged or missing data, or a damaged identity | everything is set aside; blank |
| Another node, cluster or key; a newer format; in use; no identity | refused |

Two cases were found by reasoning about the seal. Installing a snapshot changes only Pebble, so a
rollback to just before it would have matched the seal; Install now logs a record. And comparing
bare sequences lets a directory from before a wipe pass for a later one; a random *epoch* is drawn at
every doubted start. Init starts the sequence at 1 on purpose, so that peers who have seen the node
before can expose an init that should have been a plain start.

A seal that was left behind, by changing `--seal-dir` or the directory's path, still matched a copy
of the directory from that time. That lost a write, and such seals are [now removed](vouching.md).

## Pebble

`go test ./internal/storage -run - -bench Machine` runs the real state machine on one group. With
25,000 skewed keys of 256 bytes, in µs for each operation on the group's goroutine, and CPU in all:

| Variant (one run each) | Writes only | 79% reads |
| --- | --- | --- |
| 8 MiB tables, no hot keys | 6.1; 13.0 | 3.4; 4.3 |
| with hot keys (the base for the rows below) | 4.4; 9.9 | 1.9; 2.8 |
| 2 MiB tables | 4.4; 8.6 | 1.9; 2.9 |
| compact at 8 sublevels, not 4 | 3.7; 8.1 | 1.9; 2.4 |
| row blocks, not columns | 3.8; 7.9 | 2.0; 2.5 |
| tables split by key space | 4.4; 7.3 | 1.8; 2.3 |
| 8 MiB write buffers, not 24 | 4.4; 9.9 | 2.2; 4.0 |
| 64 MiB write buffers | 4.5; 8.6 | 2.4; 2.8 |
| no compression | 4.4; 9.3 | 2.1; 2.9 |

Every write reads its key first, and in the first profile those reads were two thirds of the
goroutine's time; hence the hot keys. We took 2 MiB tables with 8 sublevels (6.2 µs of CPU against
8.0 in a later run). Row blocks mean an older format, and splitting would make hundreds of files
for each flush on a node with 40 groups. One group can apply about 250,000 skewed writes a second,
but only 40,000-55,000 spread evenly over a million keys, where nearly every read goes to a table.

`journal/spikes/storage-size` measures the store alone, with a 192 MiB cache:

| | |
| --- | --- |
| Empty and idle | 13 MiB resident; 4 and 28 context switches in 10 s |
| 600 nodes created and opened, 32 at a time | 1.7 s; 174 MB of disk |
| 17 GB written through the log, in key order | 84 s; peak 311 MiB |
| Opened again without a Close | 0.9 s, with 66 MB of entries to apply again |
| Random reads and writes over all 17 GB, for a minute | 14,600 a second; peak 646 MiB |

The last row gave 24,200 a second and 756 MiB earlier, with a 256 MiB cache, the old compaction
settings and a quieter machine. It left too little of 1 GB for the rest of the node.

## Full and failing disks

Pebble treats a failed manifest write as fatal, and retries a failed flush in a tight loop. So one
wrapper sits under both Pebble and the log: out of space, a write waits and tries again; any other
error, or any failed sync, ends all writing. On a real 1.5 GB tmpfs the store stopped with no byte
free, went on when a file was deleted, and reopened.

There is no scrubbing. Damage to cold data is found when a read, compaction or snapshot reaches it.

## Bugs found

- **A power cut while Pebble opens could blank the node.** Pebble creates a manifest and the marker
  that names it, then syncs the directory once, so the marker can survive alone. The random
  power-loss test met it at seed 279 of 1,000. The wrapper now syncs in between, and
  `TestPowerLossDuringOpen` fails without that.
- **Damage found by Open left the new, blank store already failed.** Found by reading; the test had
  checked what Open reported but never used the store. It does now, and Open starts afresh.
- **Close repeated an earlier disk failure as its own.** Found by the full-disk and failed-sync tests.
- **One test was wrong.** The full-disk test took "someone waits for space" to mean that the log
  did, and once it was a compaction, so Close overtook the Append. It now waits for the log itself,
  and asserts the same things.

The power-loss test has five controls, each without one kind of sync. All five lose data at seed 0.
