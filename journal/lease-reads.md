# Lease reads against quorum reads

*This decision was reversed in `811c0cc`: reads now ask a majority unless a node is given `--lease-reads`. See [Q1](bugs/Q1-paused-leader-stale-read.md).*

Before it answers a read, a leader must know that it has no successor. It can rely on a majority's promises, which
assumes that clocks run at nearly the same rate, or ask a majority each time. Both are in the product: a leader with no
lease falls back on asking, and `--quorum-reads` makes it always ask. **Leases are the default,** because asking doubles
the usual read's latency and the packets, and under jitter slows the writes too.

## In the simulator

`journal/spikes/tradeoffs/run.sh lease`, with the traffic and the checks of [local-reads.md](local-reads.md). Latencies are
the median of all and the worst zone's p99, in ms. Packets are those between zones, for each request. No request failed, and
no leader changed.

| Links between zones | Reads, lease | quorum | Writes, lease | quorum | Packets, lease | quorum |
| --- | --- | --- | --- | --- | --- | --- |
| healthy | 2.4 / 4.6 | 4.6 / 4.9 | 3.7 / 5.1 | 3.7 / 5.0 | 3.9 | 8.1 |
| 30% loss out of the leader's zone | 2.3 / 4.7 | 4.5 / 4.9 | 3.7 / 5.1 | 3.7 / 5.1 | 14.5 | 31.6 |
| 30% loss on all | 2.3 / 4.7 | 4.5 / 4.8 | 3.6 / 5.0 | 3.6 / 5.0 | 25.7 | 56.2 |
| 10 ms | 20.4 / 41 | 41 / 41 | 21.7 / 23.1 | 21.7 / 23.1 | 4.0 | 8.2 |
| jitter of up to 124 ms each way | 10.3 / 90 | 26.9 / 156 | 22.1 / 83 | 53 / 142 | 53.4 | 79.8 |
| a jump to 290 ms | 580 / 1161 | 1161 / 1161 | 582 / 583 | 582 / 583 | 9.6 | 14.1 |
| only one follower reaches all | 2.8 / 7.8 | 5.4 / 7.8 | 4.5 / 7.1 | 4.5 / 7.1 | 12.1 | 27.7 |

- Except under jitter, a lease improves the median and not the p99. The slowest reads are those of a hot key, which wait
  for a write to it to commit, and that takes as long as asking.
- Under jitter, quorum reads more than double the median *write*. We did not trace why. Each poll is a beat to every member,
  and a likely cause is that their extra copies draw on the same budget as those of entries.
- Only the reads of one turn share a poll, so at this rate nearly every read pays for its own.

## On real processes

One run of 8 s each, with all five nodes and the lab on four cores of a busy machine. Every verdict was `ok`.

```sh
holdfast lab run slow --duration 8s --set 'cluster: {flags: [--quorum-reads]}'
```

| Scenario | Reads p50 / p99, lease | quorum | Worst write p99, lease | quorum | Thousands of packets, lease | quorum |
| --- | --- | --- | --- | --- | --- | --- |
| healthy | 3.3 / 6.4 | 6.1 / 9.7 | 9.5 | 10.1 | 57 | 116 |
| lossy-all | 3.3 / 6.8 | 6.4 / 10.8 | 9.9 | 9.7 | 128 | 265 |
| slow | 21.1 / 24.5 | 33.9 / 44.0 | 27.9 | 25.1 | 62 | 128 |
| collision | 6.0 / 66 | 23.5 / 139 | 82 | 158 | 552 | 754 |

At peak, with 512 requests in flight and no delay, we could not tell them apart: 48,900 and 49,400 requests/s with leases,
45,400 and 52,300 without. Many reads then share each poll.

## What the lease costs

An assumption. A follower's clock must not run over 3% faster than its leader's, and the leader's must not stop while the
machine is suspended; [the guarantees](../docs/guarantees.md) say when to doubt that. It costs no time in a failover: the
promise that a new leader must wait out is the one that keeps the old leader from being deposed, and is there in both designs
([promise-length.md](promise-length.md)).
