# Comparing the replicas' data

**The problem.** One bit of a stored value was flipped in a leader's memory, and nothing noticed. The running hash covers the stream of writes, and a snapshot
carries the sum along, so two replaced disks made three wrong copies with a right hash. Now, as in CockroachDB, an entry of the log makes every replica digest
all its data at that index. [disputes](disputes.md) says what follows a mismatch. With the same flipped bit, the first replaced disk now opens a dispute,
`holdfast compare` shows the key and both values, and after `holdfast keep` all five hold the right one.

## Decisions

None of the options that lost was built, so they have reasons and no measurements.

| Question | Chosen | Not chosen |
| --- | --- | --- |
| What holds the data still? | A Pebble iterator. It survives an install or a drop, and closing it frees its files at once. It pins the files of all groups, so it ends when the disk is nearly full, before any write is refused. | A Pebble snapshot loses its keys to an install, and what it has kept is freed only by another compaction. |
| How are the hot keys covered? | The group starts a new generation of them, which takes no time and freezes the old. Those are then held against the iterator, and any that differ go into the digest. | Copying them could mean 48 MB on the group's goroutine. Only dropping them would mend the fault, and tell nobody that clients had wrong answers. |
| How are the differing keys found? | The digest is cut into parts of about 1 MB, at records that their own hash picks. The command fetches only the parts that differ, from one node of each side. | A digest for each slot: one hash tag, or one large hash, can put a whole group in one slot, and stored replies are not in order of slot. |
| When is the next one due? | The time of the last is in the data. The period is 18 to 24 hours, by the group's number, so groups drift apart. | A timer in the leader never fires if leaders change more often. A fixed hour for each group would surprise a cluster that is minutes old. |
| How many at once? | A leader proposes one only while its node holds no view. Since it is a replica of others' groups too, that paces the cluster. A node holds eight at most. | A queue would pin the views that wait, and put an operator behind 17 GB. |
| At what rate? | The scrub's limiter, with 64 bytes added for each record. | Another setting. |

The digest adds up a 64-bit hash of each record. It is there to find accidents, and would not stop someone who forges data.

## Measurements

With the comparison code of `b63b92e`, three nodes with one group shared four cores of a busy machine. Values were random bytes. Times are those of `holdfast compare`.

| Data | `--scrub-rate` | Time | Processor time on the leader |
| --- | --- | --- | --- |
| 700,000 values of 100 bytes, 92 MB | 8, the default | 17 s, or 25 to 29 s in the other two runs, presumably beside a pass of the scrub | 1.9 s in the run of 25 s |
| The same | no limit | 0.59 s | 0.54 s |
| 100,000 values of 4,000 bytes, 403 MB | no limit | 0.72 s | 0.62 s |

So by arithmetic 17 GB of large values take 35 minutes at the default, and twice that beside the scrub. That size was not run.

One client sent `GET` and `SET` in turn to the leader of the first row, in two rounds. Times are milliseconds.

| | `GET` median | 99th percentile | slowest | `SET` median | 99th percentile | slowest |
| --- | --- | --- | --- | --- | --- | --- |
| Without a comparison | 0.14, 0.15 | 0.28, 0.39 | 3.4, 4.9 | 0.55, 0.61 | 0.83, 1.17 | 6, 105 |
| During one | 0.15, 0.15 | 0.28, 0.26 | 2.3, 2.8 | 0.64, 0.63 | 1.37, 1.09 | 79, 107 |

The cost is within the noise of that machine. The data fitted in the cache; a larger replica's digest also competes for the block cache, which was not measured.

## No false alarm

A false alarm stops a replica, so four tests look for one. Storage checks views against a model through flushes, compactions and cached reads. The simulator
runs its ordinary schedules with two comparisons a second. `test/operations` and `test/stress` compare real replicas under load, across kills, wipes and replays.
None has shown one.

Of 1,000 such schedules at `b63b92e`, case 214 failed for another reason. After a jump in delay to 290 ms, the pacer deferred appends and a write was shed in
a connected majority. That is the [known fault](simulator.md) of the ordinary schedules, and it is not mended here. Later changes reshuffled the schedules, after which all 1,000 passed; that is no sign of a cure.

## Limits

- A replica that restarts, is nearly full, or already holds eight views misses that comparison, and waits for the next. The last two are logged, and raise no alarm.
- A leader remembers only in memory that it owes a comparison for a snapshot. If it dies or hands over first, the daily one must do.
- A fault that is only in a cache is found if a comparison comes before its eviction. The comparison also empties that cache, so the next one agrees.
- A group at level 1 is compared only on request, and only conclusively while its replicas stand at one index.
