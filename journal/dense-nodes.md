# Budgets for a node with 670 GB

2027-01-10. Fifteen machines would each hold 670 GB of the 2 TB, and take 13,333 writes a second. Scaled runs showed that fixed budgets break long before the tree does.
The figures for 670 GB below are arithmetic, and not runs.

| Budget | Was | At 670 GB | Is | At 670 GB |
| --- | --- | --- | --- | --- |
| Archive | 4 GiB | five minutes of log | The size of the tables, from 4 GiB to an eighth of the disk | 3.5 hours on a disk of 1.5 TB |
| Scrub and digests | 8 MiB/s | 23 hours for a digest | The tables in an hour | 1 to 3 hours, by how well values compress |
| Open tables | 1,800 | a tenth of them | 32,768 if the process may open 131,072 files | all |
| Copies of filters | A quarter of the cache | 90 GiB of memory with values of 250 bytes | The cache less 192 MiB | 32 GiB |

A plain eighth of the disk was rejected for the archive. A node with little data and many overwrites would replay 187 GB to a member that a snapshot would serve in seconds.
The leader's limit on a follower's lag still comes from the least budget, so a bulk load cannot outrun an archive that has yet to grow.

## Blocks and compression

`BenchmarkTree` stores 1.5 million new values of 1,000 bytes in one group, with 192 MiB of cache and files in memory. Old and new ran at the same moment on three EPYC cores.
The processor times include making the values. *Written* is by flushes and compactions.

| Values | Tables | Disk for each byte | Written | CPU µs a write | A cold read |
| --- | --- | --- | --- | --- | --- |
| Random | Snappy, 4 KiB | 1.03 | 5.0 | 26.8 | 24.5 |
| | MinLZ, 16 KiB | 1.01 | 5.0 | 19.8 | 31.7 |
| JSON | Snappy, 4 KiB | 0.49 | 2.5 | 40.5 | 39.4 |
| | MinLZ, 16 KiB | 0.41 | 2.0 | 32.7 | 34.0 |
| | The same, with zstd at the bottom | 0.29 | 1.5 | 95.3 | 90.7 |

Larger blocks cost a cold read of random values 7 µs here, where every index fits in the cache. At 17 GB, where they did not, the study of sizes had it fall from 84 µs to 38.
Pebble hands each block to a second goroutine to be written, so they also make a quarter as many wake-ups. 0.4.0 reads all these tables, so they need no level.
Without cgo, Pebble makes a new zstd decoder for every block that it reads.

## Writing less

The aim was a third less, with cold reads at most a quarter slower. **It was met for neither kind of value.** JSON is written 17% less, by the better compression above, and random values no less.
These runs [divide the tree's sizes by 32](spikes/tree-shapes.patch), and stand for 17 GB of random values. Each ran once, on busy cores.

| Sublevels before a compaction | Base level, MiB | Multiplier | Written | CPU µs of a cold read |
| --- | --- | --- | --- | --- |
| 4, as shipped | 256 | 10 | 8.7 | 37 |
| 4 | 64 | 10 | 9.0 | 36 |
| 4 | 128 | 6 | 8.2 | 43 |
| 8 | 256; 128; 64 | 10 | 7.8; 7.8; 8.3 | 42; 45; 39 |
| 8 | 256 | 6; 4 | 7.1; 7.1 | 44; 50 |
| 12 | 256 | 10 | 7.0 | 51 |

The best saves 19% and costs reads as much, on top of what larger blocks cost them. The study found that a deeper top level gains nothing at 670 GB. So the shape was left.
Blob files would gain the third. But 2.1.7 is still Pebble's newest release of its second version, and it panics at a blob file's damaged footer.
