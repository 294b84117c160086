# Full disks, bulk loads and mixed restores

2027-01-04, extended 2027-01-05. Current.

## Deleting on a full disk

A group's disks hold the same data, so they fill together. Every write then got `OOM`, deletions too, and expiry stopped: only a larger disk helped.
Letting deletions through was one line. Making them free anything took four more steps, each found by a test on a disk that has a size.

1. **Pebble frees space only in the course of later writes.** A minute after `FLUSHALL`, its one tombstone was still in a write buffer. A reclaimer now flushes deletions within 20 s,
   and compacts a group once a quarter of it is deleted. When space is short it compacts every group, because Pebble's estimate misses a value that has shrunk, as after `HDEL`.
   It goes a range of keys at a time, since a compaction writes all of its output before it frees any input.
2. **A compaction that waited for space held the last of it.** It now fails, which deletes its output. The log and flushes still wait.
3. **Tombstones must pass through the top level,** which Pebble compacts whole. With 10 MB there and 7 MB free it tried for ever, and ours queued behind it. So the write buffers and the top level count against the free space,
   and on a small disk all of Pebble's sizes shrink with the reserve. Measuring that in the background alone was too late on a busy machine: 7 runs of 60 got stuck. With each flush counted as it ends, and smaller write buffers on a tiny disk, none of 36 did.
4. **`PEXPIRE` writes the whole value again,** and a few hundred of them used up the reserve. So do `HDEL` and `GETDEL`. They now stop earlier than plain deletions, and resume when the compactions have caught up.

Each user of the disk stops at its own level, in `storage/space.go`. The reserve grew from 256 MiB or a twentieth to 1 GiB or an eighth. A ballast file, to be deleted when another program takes the reserve,
was weighed and left out: it would have to be as large as the reserve to be of use, and whoever filled the disk can free it.

On five real 600 MB volumes that were full, with one group or with twelve, deleting 60 MB gave back 47 to 93 MB on each within about 5 s. After `FLUSHALL`, 519 MB of data became 2 MB.
With space to spare, the last quarter of the garbage may stay: after 200 MB of keys had expired, nodes had regained between 110 and 210 MB.

## Keeping the room to free itself

A review at `a71f69c` found two ways to stop a cluster for good. Deletions went on to an eighth of the reserve, but compactions and sweeps stopped before or with them. Every write
stores its reply, so 490 transactions of `GET` and `DEL`, or a million `DEL`s of absent keys, took the room that freeing needs. And a follower took appends however full it was, so
a disk that was smaller than the majority's ran to zero bytes, stayed there, and hung at its next start, while it called itself ready.

The order is now the order of need. Each user stops at so many eighths of the reserve:

| Snapshots | Writes | Rewrites, and transactions that read | Deletions | A follower's appends, and `FLUSHALL` | Compactions | Sweeps, and entries with no writes |
| --- | --- | --- | --- | --- | --- | --- |
| 9 | 8 | 6 | 5 | 4 | 1 | never |

| Option for a follower that is fuller than the rest | |
| --- | --- |
| Refuse writes as soon as any one disk is full | One small disk, or one stray file, would stop a healthy majority |
| Let it take only the entries that delete | A log cannot be taken in part, and the deletions lie behind the writes |
| Have it give up its data as soon as it is full | Loses a copy with no promise that a new one will fit |
| **It stops, and is offered snapshots** | Chosen. It gives up its data only for an offer that fits, which is the rule that damage and lag already had |

Four things had to go with that.

1. **The leader must stop first.** It used to judge deletions by its own disk. Followers that stopped under a flood of them would have had the sweep that frees them stuck behind entries that they cannot take.
   So heartbeats carry the degree of fullness, in three flags that a program of level 1 ignores, and a member that is down or stuck no longer counts as one with room.
2. **Entries count before they are written.** A follower that catches up has 16 MB in flight for each group, which is more than a small disk's reserve.
3. **Offers add up.** With 24 groups, no one replica's data is as large as the shortage. Replicas now give way if all the smaller snapshots on offer would make room together.
4. **The log swelled, and stayed so.** After a burst of catching up, two segments that should have had 2.3 MB each held 57 MB of a 150 MB disk, and were recycled for ever. Such a segment is now removed, at once if space is short.

A leader whose disk is full still stays if the majority's are too. It goes only if it has had no room for entries for a second, and a majority can still delete.

At start, a write that finds no space fails. That was not enough, although I expected it to be: Pebble's `Open` retries its first flush for ever, whatever the error. So the free space is checked first, and `Open` is abandoned if the disk fails under it.

On five real volumes, with the review's three scripts: transactions that move values out got `OOM` after 109, while `DEL` went on, and writes resumed within 80 s. `DEL`s of absent keys got `OOM` after 390,000, and worked again within 40 s.
Two disks of 150 MB beside three of 200 MB stopped with 8 and 9 MB free, and were ready within 10 s of `FLUSHALL`.
With 12 groups and 24 clients writing as fast as they could, compactions took such disks down to 1 MB for a moment. Both came back within 16 s of four fifths of the keys being deleted, and then served all the rest rightly with two other nodes stopped.

## Entries that nobody counted

`TestADiskThatFillsFirstSaysSoAndComesBack/24_groups` then failed once on a busy machine. With three to five at a time on two cores it failed in 8 runs of 39, and 8 logged "no space left on device".
The follower stayed at zero bytes for good, since even giving up a replica takes a flush.

The first suspect was a digest, which holds on to deleted tables. It was not that: a trace of the disk twice a second showed no view open when the space went. A view is refused on a disk that is nearly full,
and one that is open ends at its next 64 KiB. What grew was the log, in one run from 2.6 to 11.3 MB in half a second, on a disk whose reserve is 6 MB. The count of the entries in hand had four gaps, which 2568da2 closes.

1. **An entry stopped counting when it was applied,** but its group writes a batch only after 256 KiB or half a second. For 24 groups that is the whole reserve. A replica that had given up its data had no such limit, since it has no changes to write.
   The store now counts these entries, and batches are due at once while they are over a sixteenth of the reserve.
2. **An entry can be on the disk three times, not two,** because each new segment of the log begins with a copy of those that are not yet written.
3. **A batch joined the backlog only at the next flush.** It now does so as it is committed.
4. **Appends that had come out of order were taken all at once,** up to 16 MB for each group, when the gap closed. Each is now checked. This and the third were found by reading, and not in a trace.

A ballast file was weighed again, and not tried: the writes that wait would take its space first.

With the race detector the test then failed in another way. The follower gave up sound replicas although nothing had been deleted, never got them back, and advised restoring a backup.
An offer gave the size of the sender's tables, and left out its write buffers, so a group that had grown could look as if it had shrunk. Since 35176cf the buffered batches count, and a full disk is named before lost data.
Flushing before each offer would have been exact, but would stall the leader's group. So the sender flushes in the background, within 5 s of an offer.

| Runs that failed, on two cores | Before | With the count | With the offers too |
| --- | --- | --- | --- |
| `24_groups`, three to five at a time | 8 of 39 | 0 of 20 | 0 of 15 |
| The same with the race detector, two or three at a time | 1 of 3 | 2 of 6 | 0 of 8 |
| The seven cases of deleting on full disks in `test/operations` | 0 of 14 | 0 of 14 | 0 of 21, and 0 of 7 with the race detector |
| `TestDeletingFreesAFullDisk` | 0 of 16 | not run | 0 of 16 |

No run since has met "no space left on device". Between compactions the follower keeps about 3 MB of 48, as intended. A compaction still takes it below 1 MB for a moment, by design: it fails at an eighth of the reserve, and its output is deleted.

Two things remain. The room that a replica frees for its snapshot is not set aside until the next offer, so the entries of other groups can take it first; the replica then waits, without data, for more to be deleted.
And a leader admits its own clients' writes by the fullness of its disk, which leaves out those that it has admitted and not yet applied.

## Values that shrink, on two cores

`TestDeletingFreesAFullDisk/values_that_shrink` failed in 8 runs of 64 on two cores; I saw 1 of 32, and 2 of 48 in a copy that printed the tables. I guessed at a compaction that failed for want of room again and again. None had failed, and none was running.
The reclaimer had simply stopped, with 9 or 10 MB free and 11 MB of garbage. Pebble's estimate does not see a value that has shrunk, so only a shortage made the reclaimer compact, and it looked for one once a second.
On a busy machine the disk was full for a moment, because of a compaction's output, or the first megabytes to come back ended the shortage. The rest would have come only when the disk was full again.

Estimating such garbage from the sizes of entries would mistake every small record of a request ID for a value that had shrunk, and looking up each old value would cost every write a read. Instead a shortage is now
remembered by whoever sees it, and lasts for a minute after the disk was last full. With the test unchanged, 96 runs of 96 passed, four at a time on two cores.

## A snapshot that cannot fit

It used to be sent until the receiver was nearly full, thrown away, and sent again. Each piece now carries the sender's estimate of its size, and the receiver sets that much aside, against other
snapshots too, or refuses after the first piece. The estimate is of the sender's tables and buffered batches, less their deleted data, so it errs on the large side. The sender may keep a small spool even when it is full, or no replica could be moved off a full disk.

## Pacing a bulk load

| Option | |
| --- | --- |
| Pace every write by the slowest follower | One follower's bad link would delay the conditional writes that the store exists to keep fast |
| Shed bulk writes while a follower lags | Loaders do not retry |
| **Hold bulk writes at the leader** | Chosen: those of 2 KiB or more, and those from a pipeline of over 256 commands |

They wait while a follower that is taking entries lacks half of the log that may be kept for it. With 100 KB values into one group, and one follower running a third of the time, 12 s took 3,160 and 3,580 writes and no snapshot.
Without pacing they took 4,200 and 4,380, and the follower needed a snapshot. With all followers healthy there was no difference (6.8 and 7.1 s for 2,500 writes, against 7.0 and 7.4 s).

## Mixed restores

Restored replicas all begin in the founding term, so Raft cannot tell two backups apart, and the same key had different values under different leaders.

| Option | |
| --- | --- |
| Name the backup in the cluster file | Adds a step to every restore, which can be got wrong too |
| Put it in the handshake | A node with an empty disk does not know it, and the refusal would look like a cut link |
| Stop any node that meets a mismatch | One wrongly restored spare would stop a healthy cluster |
| **Name it in each message between replicas** | Chosen. It costs one byte, or five in a restored cluster. An empty node takes it from its first snapshot |

The backup's ID is a digest of its manifest's checksums, so old backups have one too. A majority with one backup does serve: it could not know of a minority that has yet to start. The others are never ready, and say why, and so does `doctor`.
