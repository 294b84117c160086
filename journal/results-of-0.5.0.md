# The results of 0.5.0

2027-01-10. Every run behind [the page of results](../docs/results.md). None was dropped or repeated, and every verdict was `ok`.

## Method

Each of four series had a fresh virtual machine with 32 AMD EPYC cores, and three rounds with seeds 1 to 3. The last three were of family 25, model 1; the first's model was not recorded.
We wrote to 48 or 72 GiB of memory beforehand. Cells list the rounds in order. Times are in ms, cost is the nodes' µs a request, and *withheld* is in core-seconds.

```sh
go build -o bin/ ./cmd/holdfast ./cmd/holdfast-lab ./bench/interfaces
go -C bench/referee build -o "$PWD/bin/" ./cmd/referee ./cmd/etcdnode
run=journal/spikes/results-of-0.4.0/run.py
LANES=4 $run SERVER SEED fault:{collision,lossy-all,healthy,one-way,bridge,slow,kill-leader,hard/machine-dies}
$run SERVER SEED peak:{mixed,writes}:1536
taskset -c EIGHT_CORES bin/interfaces -runs 1 -warm 6s -time 3s -port PORT -loads '^LOAD$' SERVER
journal/spikes/results-of-0.5.0/series.py LAB SERVER SEED LOAD...
LAB=bin/holdfast-lab bench/crossing.sh 20000 5 10 8 6000
```

**Time ran out for these:** `22d91b2` but for its peaks and one gray run; second and third runs wherever a cell has one; the interfaces `4KB`, `writes`, `streams` and `messages`; a quiet group; narrow lines; overload.

## Series 1: `04b9c164`, on one group

The page has the worst write p99 of this build and etcd in each fault. The host withheld 2, 2 and 0 from this build, 4, 2 and 1 from 0.4.0, and 10, 16 and 1 from etcd.
Under loss, etcd failed 0.004% in its first run, and changed its leader in the second. Under jitter it failed 57, 60 and 58%.

| Fault | 0.4.0's worst write p99 | This build's read p99 | Its longest freeze |
| --- | --- | --- | --- |
| healthy | 6.0, 6.1, 5.8 | 7.0, 7.1, 6.8 | 9, 9, 10 |
| lossy-all | 7.3, 7.2, 6.8 | 7.5, 8.0, 7.5 | 10, 10, 7 |
| one-way | 8.4, 8.9, 7.8 | 9.4, 9.2, 8.6 | 14, 15, 10 |
| bridge | 8.6, 8.8, 8.3 | 9.6, 9.7, 9.5 | 8, 11, 11 |
| slow | 24, 24, 24 | 48, 47, 47 | 23, 22, 22 |
| collision | 78, 71, 62 | 84, 67, 66 | 35, 77, 44 |
| kill-leader | 6.3, 7.7, 6.9 | 6.9, 8.4, 7.7 | 14, 12, 14 |
| machine-dies | 535, 524, 533 | 514, 513, 518 | 421, 419, 416 |

At the peaks the host withheld at most 3 from a server's two runs, and 4 to 8 from `22d91b2`'s. Only Valkey failed requests: 0, 0.005 and 0% mixed, and 1.2, 0.17 and 0.005% of writes.

| Peak | Server | A second | Cost | Worst write p99 |
| --- | --- | --- | --- | --- |
| Mixed | This build | 214334, 221519, 215643 | 47.0, 46.2, 47.6 | 18, 17, 18 |
| | 0.4.0 | 203206, 199799, 197353 | 58.5, 58.6, 59.7 | 20, 22, 21 |
| | `22d91b2` | 137832, 140706, 141870 | 115, 115, 113 | 34, 29, 29 |
| | etcd | 79148, 77073, 82026 | 228, 231, 218 | 48, 52, 49 |
| | Valkey | 56094, 51914, 61087 | 21.8, 23.5, 19.8 | 107, 104, 71 |
| Writes | This build | 129377, 129688, 127734 | 82.9, 82.5, 83.5 | 26, 29, 28 |
| | 0.4.0 | 115032, 113562, 109831 | 104, 104, 113 | 32, 33, 38 |
| | `22d91b2` | 80795, 76657, 78508 | 212, 221, 216 | 43, 87, 45 |
| | etcd | 40581, 38595, 39697 | 424, 449, 423 | 93, 106, 82 |
| | Valkey | 26436, 28818, 31720 | 48.3, 48.9, 42.8 | failed, 130, 112 |

Of the interfaces, the first four rows ran side by side, and then the last four, on one disk. Each cell has this build; 0.4.0; Valkey. The host withheld 3, 1 and 3.

| Load | Thousands a second | Cost |
| --- | --- | --- |
| plain | 88, 94, 82; 80, 82, 87; 51, 58, 57 | 53, 50, 56; 62, 60, 54; 23, 20, 20 |
| tls | 80, 82, 74; 72, 72, 76; 37, 40, 35 | 58, 57, 63; 69, 68, 64; 30, 28, 32 |
| pipelines | 174, 169, 158; 157, 165, 167; 145, 166, 165 | 30, 31, 32; 33, 32, 31; 9.0, 7.8, 8.7 |
| ttls | 54, 45, 47; 41, 42, 42; 23, 26, 22 | 83, 89, 97; 115, 114, 117; 59, 50, 59 |
| claims | 7.3, 6.3, 6.8; 6.6, 6.6, 6.4; 6.6, 6.8, 7.0 | 581, 604, 575; 840, 828, 842; 175, 167, 165 |
| multi | 36, 31, 34; 43, 39, 37; 23, 25, 24 | 141, 152, 147; 114, 125, 127; 62, 59, 59 |
| hashes | 50, 43, 48; 51, 53, 49; 28, 29, 32 | 76, 77, 79; 89, 81, 85; 45, 44, 38 |
| 100KB | 3.5, 4.2, 3.2; 2.6, 2.8, 2.3; 5.2, 5.8, 5.2 | 1502, 1268, 1650; 1681, 1494, 1873; 301, 278, 283 |

## Series 2 to 4: `b1067ec2`, in the lab

0.4.0's lab judged series 2, and the new lab the others. `ed4e8054` comes before early acknowledgements and repairs on short lines, and was slower in all six pairs.
A single run's seed is in brackets. Leaders changed 40 times in each run of dark and return, 8 in silent and wiped, 14 for `22d91b2`, and otherwise never.

| Series | Load | Build | Worst write p99 | Median | Cost | Withheld | Failed |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2 | full-rate | This | 39.5, 35.4, 77.3 | 21, 17, 17 | 77, 81, 81 | 32, 1, 1 | 0 |
| | | `ed4e8054` | 42.1, 40.4, 82.5 | 22, 19, 18 | 78, 81, 81 | 13, 1, 0 | 0 |
| | | 0.4.0 | 151, 133, 86 | 24, 27, 22 | 93, 92, 93 | 3, 17, 0 | 0 |
| | gray | This | 72.4, 47.0, 45.0 | 26, 21, 21 | 79, 81, 81 | 27, 0, 0 | 0 |
| | | `ed4e8054` | 75.6, 62.2, 53.5 | 29, 25, 23 | 78, 81, 80 | 19, 0, 1 | 0 |
| | | 0.4.0 | 466, 205, 219 | 33, 31, 29 | 94, 92, 93 | 2, 1, 0 | 0 |
| | | `22d91b2` (3) | failed | failed | 213 | 0 | 2,901,851 of 5,700,313 |
| 3 | dark | This | 84.3, 43.0, 45.9 | 23, 21, 18 | 74, 75, 75 | 11, 4, 1 | 0 |
| | | 0.4.0 (1) | 1210 | 32 | 88 | 9 | 37 |
| | return | This | 223, 200, 158 | 21, 21, 19 | 79, 79, 79 | 4, 6, 1 | 0 |
| | | 0.4.0 (3) | 2125 | 26 | 93 | 1 | 0 |
| | silent | This | 410, 437, 410 | 18, 17, 18 | 80, 81, 81 | 2, 1, 2 | 0 |
| | | 0.4.0 (2) | 509, the other groups too | 27 | 94 | 6 | 0 |
| | stutter | This (1) | 107 | 22 | 75 | 2 | 0 |
| | wiped | This (2) | 31.8 | 17 | 81 | 1 | 0 |
| | gray-crossing | This (3) | 180 | 25 | 83 | 1 | 485 of 5,703,986 |
| 4 | six-writing | This | 109, 2582, 1603 | 28, 30, 51 | 153, 156, 160 | 25, 66, 44 | 0 |
| | | 0.4.0 (2) | 102 | 20 | 215 | 9 | 0 |
| | thirty-new | This | 219, 428, 309 | 30, 40, 18 | 161, 158, 172 | 99, 121, 46 | 0 |
| | | 0.4.0 (2) | 124 | 16 | 193 | 6 | 0 |
| | large-values | This | 45.0, 51.2, 58.3 | 15, 15, 16 | 292, 287, 285 | 13, 18, 32 | 0 |
| | | 0.4.0 (2) | 63.6 | 19 | 314 | 27 | 0 |
| | steps | This | 69.3, 330, 133 | 25, 29, 30 | 114, 115, 117 | 10, 25, 12 | 0 |
| | | 0.4.0 (2) | 3277 | 133 | 131 | 49 | 0 |
| | hot-city-200k | This (1) | 37.0 | 15 | 49 | 1 | 0 |
| | hot-city-lossy | This (1) | 31.8 | 14 | 127 | 1 | 0 |
| | gray-300k | This (3) | failed | 2219 | 74 | 100 | 2,420,687 of 9,001,534 |

`bench/crossing.sh` failed no request. Within a slot the medians were 6.4, 6.7 and 6.8, the p99s 11.7, 12.5 and 12.8, and the costs 294, 294 and 297.
Across two groups they were 22.5, 25.1 and 24.5; 36.2, 41.2 and 39.5; and 451, 465 and 472.

## Earlier runs of a zone's loss and return

These ran on another quiet EPYC. This build's return is slower than `ed4e8054`'s here, but the two did not take turns.

| Worst write p99 | `ed4e8054` | `f3960ea8` |
| --- | --- | --- |
| full-rate-return | 124, 145, 136 | 2,755, 567, 579 |
| full-rate-dark | 65, 50.1, under 50 | 52, under 50, under 50 |

## Not traced

The cost of `MULTI`; the failures of gray-crossing; the tails of six-writing and thirty-new; and why seed 3 of full-rate was slow for both new builds on a quiet host.
