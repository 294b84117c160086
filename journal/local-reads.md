# Reads at the leader, or at the local replica

Clients ask a node in their own zone, so four reads in five arrive at a follower. It can forward the read
to the leader, or ask the leader only for an index and then read its own copy. Both take one round trip.
We built both. **Forwarding stays:** local reads save bytes and some of the leader's time, but no latency,
and they expose clients to every follower's disk.

## The other design

[spikes/tradeoffs/local-reads.patch](spikes/tradeoffs/local-reads.patch) applies to commit `1c1d162` and adds
200 lines. The textbook form, "wait for the leader's commit index", needed four changes:

- **The commit index is not enough.** Followers answer writes before the leader sees them commit. So once
  a turn a follower sends the hashes of its reads' keys, and the leader holds each answer until the writes
  that it has proposed to those keys have committed. With that rule removed (`run.sh careless`), the checks
  find a stale read within a second, on healthy links.
- **It is also too much.** It would make every read wait for unrelated writes. The leader keeps a table of
  each key's last write, and names that index.
- **The answer carries the commit index and the time.** A follower otherwise hears of a commit only with the
  next entry or beat, and must not judge expiry by an earlier clock than the leader's.
- **Forwarding is still needed:** for a replica that is recovering or over 5 ms behind, for a read that has to
  expire a key, for a second attempt, and for a node outside the group.

## In the simulator

`journal/spikes/tradeoffs/run.sh local`. Five nodes in three zones 1 ms apart, with 1 ms syncs. Every node gets
an equal share of 1,600 requests/s: 79% reads of 1,000 Zipf-skewed keys, with values of 64 to 1,024 bytes, or else
400 requests/s with values of 16 KiB. Three seeds of 8 s each, from the first instant of the fault. Every read is
checked for its bytes and for staleness. No request failed, and no leader changed.

Latencies are the median of all and the worst zone's p99, in ms. Bytes are all that cross between zones, in kB for
each request.

| Case | Reads, forwarded | local | Writes, forwarded | local | kB, forwarded | local |
| --- | --- | --- | --- | --- | --- | --- |
| healthy | 2.4 / 4.6 | 2.4 / 4.8 | 3.7 / 5.1 | 3.7 / 5.0 | 1.16 | 0.89 |
| 30% loss between all zones | 2.3 / 4.7 | 2.3 / 4.6 | 3.6 / 5.0 | 3.6 / 5.0 | 8.18 | 6.35 |
| 10 ms between zones | 20.4 / 41 | 20.4 / 41 | 21.7 / 23.1 | 21.7 / 23.2 | 1.17 | 0.91 |
| jitter of up to 124 ms each way | 10.3 / 90 | 9.7 / 76 | 22.1 / 83 | 20.5 / 79 | 21.49 | 18.55 |
| two zones cut apart | 2.5 / 7.3 | 2.5 / 7.3 | 4.3 / 6.9 | 4.3 / 6.9 | 3.42 | 2.60 |
| a follower takes 4 ms a job | 2.4 / 4.7 | 2.4 / 18.9 | 3.8 / 6.6 | 3.8 / 6.6 | 1.16 | 0.97 |
| a follower takes 500 ms a job | 2.4 / 4.8 | 2.4 / 4.8 | 3.8 / 6.6 | 3.8 / 6.6 | 1.16 | 0.97 |
| a follower gets no large packets | 2.4 / 4.9 | 2.4 / 4.9 | 3.7 / 5.0 | 3.7 / 5.1 | 1.78 | 1.28 |
| 16 KiB, healthy | 2.4 / 2.6 | 2.4 / 2.6 | 3.7 / 4.8 | 3.7 / 4.8 | 22.98 | 14.07 |
| 16 KiB, 30% loss | 2.3 / 5.6 | 2.3 / 2.6 | 3.6 / 9.4 | 3.6 / 10.0 | 153.19 | 95.66 |
| 16 KiB, 10 ms | 20.4 / 39 | 20.4 / 39 | 21.7 / 22.7 | 21.7 / 22.9 | 22.84 | 14.10 |
| 16 KiB, jitter | 86 / 239 | 12.9 / 148 | 196 / 250 | 203 / 312 | 160.91 | 97.72 |

- A follower that is very slow does less harm than one that is a little slow. It soon stops taking reads, and the
  few that it has taken are under 1%. One near the 5 ms limit keeps taking them.
- A large reply needs all of its packets, so under jitter local reads are much quicker. That is their one real
  gain in latency.
- In both designs the read p99 is two round trips. Those are reads of a hot key, held behind a write to it: the
  price of early commit. The lab spreads its load over 20 cities, and does not show it.

## On real processes

Each run is 8 s, with all five nodes and the lab on four cores of a busy machine, and every verdict was `ok`.

```sh
cd journal/spikes/tradeoffs
./run.sh binary shipped /tmp/shipped && ./run.sh binary local /tmp/local
./lab.py /tmp/local lossy-all --duration 8s
./lab.py /tmp/local healthy --duration 8s --set '{cluster: {direct: true}, pace: {closed: 512}}'
./lab.py /tmp/local healthy --duration 8s --set '{cluster: {direct: true}, pace: {closed: 128},
    workload: {cities: 2, min-value: 16384, max-value: 16384}}'
```

| Scenario, one run | Reads p50 / p99, forwarded | local | Worst write p99, forwarded | local |
| --- | --- | --- | --- | --- |
| healthy | 3.3 / 6.4 | 3.1 / 5.4 | 9.5 | 7.8 |
| lossy-all | 3.3 / 6.8 | 3.3 / 6.7 | 9.9 | 9.9 |
| slow | 21.1 / 24.5 | 21.1 / 24.0 | 27.9 | 26.7 |
| collision | 6.0 / 66 | 6.8 / 65 | 82 | 124 |

| At peak, run alternately | Forwarded | Local |
| --- | --- | --- |
| thousands of requests/s | 88, 62, 47, 49, 49 | 66, 62, 52, 50, 53 |
| the leader's µs a request | 11.3, 16.1, 20.9, 20.3, 20.3 | 13.7, 14.9, 17.2, 18.0, 16.9 |
| all five nodes' µs a request | 36, 51, 66, 64, 63 | 48, 50, 60, 63, 60 |
| the leader's share of that | 32% in every run | 28 to 30% |
| 16 KiB: thousands of requests/s | 12.0, 11.5 | 13.4, 12.7 |
| 16 KiB: the leader's µs a request | 89, 91 | 70, 73 |
| 16 KiB: all five nodes' µs a request | 270, 281 | 245, 254 |

Other work on the machine moved the rate by more than the design did, so trust the share most. The leader gains only
a tenth, perhaps because it must still look at every read's keys. All the data fitted in the cache. With
data that does not, local reads would spread the misses over five disks, but need the hot set in five caches; we did
not measure that.

## Why forwarding

Local reads save 23% of the bytes between zones, and about 5% of the processor, which is within the noise. With 120
groups the leaders are spread evenly, so only that total counts. Against it stand a second read path that cannot replace
the first, a tuning constant, and a fourfold p99 behind a follower with a mildly slow disk, which is just the kind of gray
failure that clients should not see. Choose again if values grow to many kilobytes, or if bytes between zones are the bill.

## How far the patch is tested

It passes the scripts of the guard and the replica. One of the host's, `disk_leader`, ends before the election that it
expects to see, because the follower now answers the read without the stalled leader. It passes 999 of the first 1,000 random
schedules, with half the followers asked to read after every write. In case 849 a key expires 879 ms early. That read was
forwarded; a leader that had just thawed had dated the write 1,386 ms in the past, which the patch does not touch.
