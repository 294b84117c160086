# What level 4 costs the main job

2027-01-08. Current. `3f89889` is the release of level 3. `f63f266` adds fixes, a gateway that is a pure session, one deadline, Lua, collections and blocking commands.
The aim was to stay within 5% of the release.

- **Under the referee, processor time a request rose by 1 to 3%.** The peak at 79% reads and the waits of writes did not move beyond the noise.
- **The peak of writes is probably a few percent lower.** Its median fell by 3.7% in one series, and by 5.6% in another on a busy host. These runs cannot show that it is within 5%.
- **A pipelined `GET` takes more processor time,** in all seven pairs of runs: 6% more in one series and 15% in another. That misses the aim. Its rate did not clearly move.
- `SET` with `EX` has the same rate as before. Through a follower it waits 0.2 ms longer.

## Method

Each series had a fresh virtual machine: 32 cores of an AMD EPYC, 128 GiB, Linux 6.18, ext4, Go 1.26.8 and Redis 7.0.15. Five nodes and the load shared its cores and its disk.
The machine ran nothing else, but its host had other tenants. *Withheld* is the time for which the machine's cores waited for the host's, in all of a run. Compare only within a series.

The builds took turns, the older first, with default settings, fresh data and no warm-up. Each cell lists every run in order. The change is that of the median.

```sh
(cd bench/referee && go build -o bin/ ./cmd/referee)
for c in 3f89889 f63f266; do git worktree add ../$c $c && go -C ../$c build -o bin/ ./cmd/holdfast ./cmd/holdfast-lab; done

# For each build in turn:
bin=../f63f266/bin referee=bench/referee/bin/referee s=bench/referee/scenarios i=0
for load in mixed writes; do $referee --bin $bin/holdfast --direct --closed 512 $s/peak/$load.json; done
for load in healthy lossy lossy-all kill-leader; do   # side by side, on eight cores each
  sudo taskset -c $i-$((i + 7)) $referee --bin $bin/holdfast $s/$load.json & i=$((i + 8))
done; wait

$bin/holdfast-lab up --binary $bin/holdfast --groups 1 --direct &   # prints the ports and where the password is
bench() { redis-benchmark -p $LEADER_PORT -a $PASSWORD --csv -r 100000 "$@"; }
value=$(printf 'v%.0s' $(seq 256))
bench -P 16 -n 400000 SET k__rand_int__ $value
bench -P 16 -n 1500000 GET k__rand_int__
bench -P 16 -n 400000 SET e__rand_int__ $value EX 600
# Both writes again with -n 40000 and no -P. Then, in a lab without --direct, with -c 1 -n 300.
```

The referee checked every answer. None was wrong, no request failed, and the only changes of leader were for those that were killed.
**redis-benchmark checks less:** it stops at an error, and none came, but it reads no value. After the loads of series 1, 400 keys were read through a follower, and each held the right value or none.
Processor time is that of all five nodes; beside redis-benchmark it is from `/proc/PID/stat`.

## Series 1: a quiet host

The host withheld **57**, 2 and 2 s from `3f89889`, and 7, 3 and 1 s from `f63f266`. So the first run of `3f89889` is slow through no fault of its own, and widens its range.

| Load | Figure | `3f89889` | `f63f266` | Change |
| --- | --- | --- | --- | --- |
| Peak, 79% reads | Requests a second | 95,703, 113,718, 113,166 | 110,733, 112,954, 115,197 | -0.2% |
| | Processor µs for each | 111.4, 98.3, 100.8 | 103.0, 102.1, 100.6 | +1.3% |
| | Write p99, ms | 13.6, 11.6, 11.2 | 11.2, 10.9, 10.9 | |
| Peak, only writes | Requests a second | 66,182, 74,837, 74,719 | 71,934, 71,512, 74,255 | -3.7% |
| | Processor µs for each | 184.7, 172.0, 171.9 | 177.6, 179.6, 172.9 | +3.2% |
| | Write p99, ms | 19.2, 18.0, 17.1 | 16.8, 16.2, 17.8 | |
| `healthy` | Worst write p99, ms | 8.14, 6.21, 6.04 | 7.19, 6.44, 5.84 | +3.7% |
| | Processor µs for each | 1,249, 1,168, 1,176 | 1,203, 1,189, 1,139 | +1.1% |
| `lossy`: 30% lost to one zone | Worst write p99, ms | 8.80, 6.67, 6.88 | 7.45, 6.82, 6.43 | -0.9% |
| `lossy-all`: to both | Worst write p99, ms | 8.76, 7.15, 7.36 | 7.72, 7.32, 7.17 | -0.5% |
| `kill-leader` | Worst write p99, ms | 256, 248, 251 | 254, 250, 259 | +1.2% |
| | Longest freeze, ms | 419, 414, 417 | 416, 415, 422 | -0.2% |

The last four loads run at 1,600 requests a second, and the worst write p99 is the referee's headline. Each change above lies within the range of `3f89889`.
Without its disturbed run, though, both figures for the peak of writes are worse in every run of `f63f266`.
Neither build meets the 25 ms and 100 ms that `marks.txt` asks of `kill-leader`.

These are redis-benchmark's, with 50 clients at the leader.

| Load | Figure | `3f89889` | `f63f266` | Change |
| --- | --- | --- | --- | --- |
| `GET`, pipelines of 16 | Requests a second | 339,674, 336,776, 341,452 | 349,162, 361,011, 378,692 | +6.3% |
| | Processor µs for each | 10.9, 11.0, 10.8 | 11.8, 11.6, 11.1 | **+6.4%** |
| `SET`, pipelines of 16 | Requests a second | 78,973, 88,633, 84,962 | 85,324, 83,005, 82,338 | -2.3% |
| | Processor µs for each | 101.6, 93.5, 97.2 | 96.7, 99.4, 96.6 | -0.5% |
| `SET EX`, pipelines of 16 | Requests a second | 66,934, 67,317, 71,149 | 65,887, 67,958, 70,077 | +1.0% |
| | Processor µs for each | 140.3, 135.1, 130.9 | 137.1, 133.5, 130.5 | -1.2% |
| `SET` | Requests a second | 18,476, 18,966, 19,408 | 18,806, 18,561, 19,231 | -0.8% |
| `SET EX` | Requests a second | 16,536, 16,978, 17,865 | 16,529, 16,871, 17,197 | -0.6% |

The price of [asking for the time](asking-the-time.md) shows with one client and zones 1 ms apart. These are medians in milliseconds.

| Write | Through | `3f89889` | `f63f266` |
| --- | --- | --- | --- |
| `SET` | The leader | 3.44, 3.43, 3.52 | 3.43, 3.46, 3.45 |
| `SET EX` | The leader | 6.09, 6.20, 6.10 | 6.13, 6.09, 6.09 |
| `SET` | A follower in another zone | 3.64, 3.62, 3.53 | 3.62, 3.54, 3.50 |
| `SET EX` | That follower | 3.54, 3.53, 3.54 | **3.76, 3.69, 3.76** |

The leader's extra round trip was in the release already. We expected the follower to pay a whole millisecond. It shared its zone with another voter, and with the leader those make
a majority, which would explain why it did not. A follower that is alone in its zone was not measured, and nor was a follower under load.

## Series 2: the peaks again, on a busy host

This series was meant to take profiles too, but redis-benchmark had not been installed, so only its peaks count.

| Load | Figure | `3f89889` | `f63f266` | Change |
| --- | --- | --- | --- | --- |
| | Withheld, s | 10, 31, 12, 67 | 9, 31, 83, 35 | |
| Peak, 79% reads | Requests a second | 98,777, 96,691, 105,526, 87,630 | 107,601, 100,351, 84,722, 99,405 | +2.2% |
| | Processor µs for each | 112.5, 106.8, 106.4, 108.0 | 106.6, 107.4, 117.2, 108.7 | +0.6% |
| Peak, only writes | Requests a second | 67,006, 66,112, 67,187, 58,172 | 67,966, 63,559, 52,182, 62,126 | **-5.6%** |
| | Processor µs for each | 187.0, 184.2, 185.6, 191.9 | 182.5, 187.6, 204.1, 187.9 | +0.8% |

The rate follows the time withheld more than the build. In the four pairs of both series that the host treated alike, the peak of writes changed by -4.4, -0.6, +1.4 and -3.9%.

## Series 3: profiles

Pipelines of 16 again, 600,000 of `SET` and then 2,500,000 of `GET`, while every node gave `/debug/pprof/profile?seconds=11`.

| Load | Figure | `3f89889` | `f63f266` | Change |
| --- | --- | --- | --- | --- |
| | Withheld, s | 0, 0, 0, 52 | 0, 0, 12, 46 | |
| `GET` | Requests a second | 323,876, 360,334, 353,407, 239,739 | 350,730, 335,435, 293,255, 251,788 | -7.2% |
| | Processor µs for each | 11.7, 10.5, 10.7, 12.8 | 11.9, 12.5, 13.2, 13.4 | **+15%** |
| `SET` | Requests a second | 83,333, 91,436, 90,036, 53,899 | 83,694, 81,655, 86,096, 55,233 | -4.6% |
| | Processor µs for each | 104.2, 94.4, 94.5, 114.1 | 101.0, 102.7, 95.9, 114.5 | +2.5% |

So the gain in the rate of `GET` in series 1 did not repeat, but its cost did. Over all four runs, the profiles give 10.96 µs for a `GET` before and 12.23 after.

- **The largest rise is under the gateway's `sender.run`,** from 0.93 to 1.38 µs. It was there after every pair. A sender used to call `writeReplies`. It now calls `connection.work`, which also advances the session,
  so some of this may be work that moved there. No change was tried alone, so the profile names a place and does not prove a cause.
- `runtime.newobject` rose from 0.41 to 0.59 µs in the first two pairs, which were quiet. The whole runtime rose by 0.35 µs and system calls by 0.35, and these overlap with the first figure.
- A `SET` went from 97.9 to 99.6 µs. The largest rise is in package `kv`, from 2.4 to 3.0 µs.

## Series 4: the new commands beside Redis

This is `f63f266` in the same lab with `--direct`, beside `redis-server --save '' --appendonly yes --appendfsync always`. Both were reached over loopback TCP by 50 clients, and took turns at each command.
**Redis syncs one copy, and Holdfast keeps five on the same disk.** The two sizes took turns too. The host withheld 9, 11 and 9 s from the small runs, and 34, 8 and 37 s from the large.
Loads lasted from under a second to a few, and runs differ by up to twice, so read only the larger ratios. [`bench/collections.sh`](../bench/collections.sh) runs much the same loads.

Each collection is one key, filled to its size first. The points lie evenly in a square of one degree, and searches begin on its diagonal. Below, `%` is `__rand_int__`, with `-r` set to the size.

```sh
# "Lock" takes a new lock each time (-r 1000000000). "Lock and unlock" does both in one script.
EVALSHA <"if redis.call('SET',KEYS[1],ARGV[1],'NX','PX',30000) then return 1 end return 0"> 1 lock% token
ZADD z % m%
GEOSEARCH g FROMLONLAT %e-5 %e-5 BYRADIUS 10 km ASC COUNT 1   # e-2 at the small size
LPUSH l %      # 30,000 times, and then as many of LPOP l
XADD x MAXLEN SIZE * driver %
```

Most loads were 30,000 requests, pipelined ones 50,000 or 100,000, and wide searches and large values 400 to 20,000. The figures are thousands of requests a second.

| Command | Holdfast, 100 | Redis, 100 | Holdfast, 100,000 | Redis, 100,000 |
| --- | --- | --- | --- | --- |
| `SET`, over so many keys | 15.4, 19.2, 20.7 | 28.7, 33.4, 47.2 | 14.6, 13.0, 19.5 | 32.4, 42.1, 46.2 |
| `GET` | 38.8, 33.5, 45.5 | 61.9, 47.8, 59.9 | 38.2, 40.3, 39.2 | 57.7, 59.4, 49.5 |
| Lock | 12.1, 9.8, 13.9 | 26.2, 24.8, 28.1 | 13.3, 13.8, 9.7 | 36.7, 35.8, 28.2 |
| Lock and unlock, over so many keys | 11.9, 9.7, 13.8 | 29.4, 23.0, 30.0 | 11.4, 12.4, 6.8 | 27.0, 29.9, 18.4 |
| The same, pipelines of 16 | 41.7, 35.2, 46.0 | 123, 85, 127 | 27.0, 33.8, 22.0 | 101, 114, 81 |
| `ZADD` | 14.1, 16.7, 13.3 | 30.7, 39.3, 33.8 | 11.4, 12.2, 11.0 | 39.0, 37.8, 36.9 |
| The same, pipelines of 16 | 71.5, 81.7, 70.1 | 130, 181, 155 | **18.3, 18.3, 16.8** | 133, 203, 156 |
| `GEOSEARCH`, 1 km | 29.2, 31.6, 29.8 | 45.4, 53.5, 43.4 | 10.0, 12.3, 12.2 | 18.6, 38.8, 28.1 |
| `GEOSEARCH`, 10 km | 25.3, 28.2, 23.8 | 46.5, 57.1, 46.0 | 8.4, 13.7, 11.6 | 0.30, 0.54, 0.43 |
| `GEOSEARCH`, 50 km | 28.6, 28.5, 26.2 | 42.0, 37.4, 27.2 | 7.1, 7.0, 8.5 | 0.059, 0.035, 0.046 |
| `LPUSH` | 15.9, 16.6, 14.7 | 41.9, 46.7, 35.6 | 16.9, 11.5, 9.7 | 39.0, 28.1, 38.9 |
| `LPOP` | 15.5, 17.7, 13.1 | 35.7, 49.1, 36.0 | 17.2, 13.9, 13.1 | 41.3, 48.3, 40.4 |
| `RPOPLPUSH`, which keeps the size | 16.8, 19.6, 18.0 | 42.7, 49.5, 40.4 | 13.9, 15.3, 12.5 | 42.4, 46.4, 38.6 |
| `XADD` | 16.5, 17.1, 17.6 | 32.8, 34.9, 31.0 | 15.1, 17.1, 13.4 | 30.7, 31.3, 23.0 |
| The same, pipelines of 16 | 81.6, 83.1, 80.8 | 105, 109, 93 | 42.2, 43.7, 39.3 | 101, 108, 117 |
| `LPUSH` of 16 KiB | 3.3, 4.5, 4.4 | 7.4, 15.3, 13.4 | | |
| `LPOP` of 16 KiB | 5.3, 7.8, 7.6 | 28.0, 23.5, 25.2 | | |
| `XADD` of 16 KiB | 4.4, 4.8, 4.4 | 10.6, 10.6, 11.7 | | |

No reply was an error. After each run, 100 searches from random points gave the same member on both servers, and the sorted set, the list and the stream had the right lengths. Other replies were not checked.

Without pipelines, small writes run at 0.3 to 0.55 of Redis's rate, much as a plain `SET` does. **The weakest case is pipelined `ZADD` on a large sorted set,** at about a ninth of Redis's rate and a quarter of its own
on a small one. It was not profiled. The search for the nearest member hardly slows as its radius grows, where Redis's does: among 100,000 it is 0.4 times as fast at 1 km, 27 times at 10 km and 155 times at 50 km.

Not measured: many groups, blocking commands, and `MCAS` at its peak. `MCAS` was 4% of the four loads at the ordinary rate.
