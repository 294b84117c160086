# The job, the target and the measure

## The job

Tarrow assigns drivers to trips. An assignment sets two keys if both are free, and must never give one
driver two trips nor forget a trip that it confirmed. The store behind it runs in three zones, on links
that are seldom down and often *gray*: lossy one way, cut between two zones but not to the third, or
ten times slower at the peak.

Raft stays safe on such links, and stops being useful. So the main job is this: **keep assigning trips
quickly while the links are bad, with no wrong answer and no needless change of leader.** The
[design](../docs/design.md) turns that into six promises.

## The target

120 groups of five voters on 600 machines, with 2 TB of data. 20,000 clients send 40,000 writes and
150,000 reads a second, skewed towards a few cities and drivers. A few nodes that each hold many groups
must work as well as many that hold one.

This page says what was aimed at, not what was reached.

## The measure

**The headline is the p99 wait of writes that fall due during a fault, for the worst pair of group and
client zone.** Each part of that closes a way to look good while a rider waits:

| Choice | Instead of | Because |
| --- | --- | --- |
| What the client waited, retries included | commit latency, or elections | etcd kept its leader under 30% loss on every link, and writes still waited 2 s at p99 |
| Open loop, from when the request was due | a closed loop | a frozen store would stop the load, and record one slow request |
| Inside the fault's window | the whole run | a long calm dilutes any fault |
| The worst group and zone | all requests | one stuck group in 120 is under 1% of them, and all of some city's |
| A failed request is infinitely slow | leaving it out | refusing is otherwise the fastest way to answer |

Beside it stand the longest freeze, failed requests and leader changes. A run counts only if its whole
history checks out, and a checker that times out is no pass.

## The judge and the baseline

[The referee](../bench/referee) was written before Holdfast, against the
[contract](../docs/guarantees.md#stable-interfaces), and gives every store the same faults and the same clients. The
[marks](../bench/referee/marks.txt) were set then too, from [etcd's results](../bench/referee/BASELINE.md)
with the same 300 ms election timeout:

| Scenario | etcd 3.7, median headline | Mark |
| --- | --- | --- |
| healthy | 10.1 ms | 10 ms |
| lossy | 980 ms | 25 ms |
| lossy-all | 2,018 ms | 25 ms |
| bridge | 519 ms | 25 ms |
| star | 821 ms, and a leader change | 25 ms, and none |
| collision | over half of all requests fail | 500 ms, and none fails |
| kill-leader | 516 ms | 600 ms |

A figure near 515 or 1,020 ms is one or two of the clients' timeouts, paid while they look for a node that
works. It depends on the window: with the bridge held for a minute, etcd's write p99 over all clients is
14.5 ms.

Hardening must not be bought with speed, so there is a second measure: one group at peak should do 2.5
times etcd's throughput for a third of its CPU per operation (`bench/against-etcd.sh`).
