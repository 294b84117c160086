# Seeing where the load and the data lie

2027-01-08. Current. A model wrote this, and no second reader has checked it.

## The problem

With one city five times as hot as the rest, `doctor` was silent and `balance` called the cluster even. Nothing counted requests by group, slot or key, and
nothing knew a group's size. The figures had to cost the main job under 2%, and be good enough to plan moves from.

## Where to count

| Option | Verdict |
| --- | --- |
| At the gateway, as each command is answered | It also sees refused work. But any node may serve any group, so status and metrics would grow as nodes times groups. |
| On every replica, as entries are applied | A write would count five times and a read once, and followers would pay. |
| **Where it is served: a write at its leader, a read wherever it runs** | Chosen. Each command counts once, so all nodes' figures simply add up, through changes of leader, reads at followers and moves of slots. |

The price is that a node's share of the history goes with its process, and that a group which sheds shows what it served, not what it was asked.

## How to count

Groups are counted exactly, with one atomic add for a request. Slots and keys are sampled, because finding a command's keys means parsing it again.

- The stride follows the node's rate, so there are about 1,000 samples a second, and a load below that is counted in full. A fixed 1 in 64 would be blind on a test cluster and costly on a busy one.
- Each gap is random, and its sample weighs as much as the gap. A fixed stride can fall into step with a client's loop.
- The loop only appends a sample. Another goroutine folds them in once a second.
- Rates fade exponentially, over 5 s for people and 5 minutes for plans. Ten minutes of buckets would take 16 MB for 16,384 slots.
- The 256 hottest keys are kept from one second to the next. With so few samples a sketch would save nothing.

## Sizes

| Option | Verdict |
| --- | --- |
| Pebble's estimate for a range | It is zero until a flush, counts overwritten data, is coarser than a small slot, and names no key. |
| A stored count for each slot | It is a new format, and a second row in every write on every replica. |
| Note large values as they are written | A new leader knows nothing of old keys, and a deletion leaves no next largest. |
| **The leader reads through the records in the background** | Chosen. A collection's record has the size of its members, so only records are read. |

It is paced by the time that it takes, to 0.5% of one thread, so it gives way to a busy processor or a slow disk unasked. It pins no snapshot, and skips groups that have not changed.
It is therefore slow on large data, as [monitoring.md](../docs/monitoring.md#where-is-the-load) says.

## Keys are private

`SCAN` already reveals the names of keys, so its right guards them. The slow log shows values too, and needs `read` as well. A slot's number is public: it is 14 bits of a checksum.
The dashboard passes the viewer's password on to each node and keeps nothing, so no node needs a password for another. A name is quoted where it is made, so no later
layer sees a control character or bad UTF-8.

## The slow log

Redis times only a command's execution. Here that is the least of it, so the log times what the client waits for. On a slow link every command then counts as slow, so
entries are limited to 100 a second, after a burst of 1,024. The first limit, 1,000 a second, still made 7 of a request's 30 allocations on a starved node.

redis_exporter 1.45, against a lab under load, gave 43 series for the former 22, with the keys, the memory and the slow log among them. It still logs once that `LATENCY` is unknown.
Counts for each command, and hits and misses, are left out: they would cost every request a lookup.

## What it costs

[cost-of-seeing-load.sh](spikes/cost-of-seeing-load.sh) samples the nodes' stacks at the referee's peaks. Five nodes shared two cores, so the parts whose cost is fixed, which are all but
counting and the client list, weigh far more than on real machines. Each row is one run, in percent of the nodes' processor time. It cannot show what the collector or the caches pay.

| Load | Counting | Rates | Sizes | Slow log | Client list | All |
| --- | --- | --- | --- | --- | --- | --- |
| `mixed`, 18,800 a second | 0.33 | 0.09 | 0.46 | 0.47 | 0.27 | **1.62** |
| `writes`, 12,400 a second | 0.28 | 0.07 | 0.53 | 0.42 | 0.18 | **1.49** |

Of 150,000 reads, of which a follower served 149,801, exactly 150,000 were counted. `CLIENT LIST` took 40 ms for 10,000 connections, off the node's loop.
`BenchmarkCount` gives 31 ns for a command, with its share of sampling and of the rates.

**Timing whole runs with and without the hooks showed nothing.** Five alternating pairs ran on 32 cores, for 3.7 core-hours, but other tenants took up to half of those cores.
`mixed` gave 17,500, 37,100, 12,800, 12,800 and 51,400 a second without, and 22,200, 48,900, 13,600, 10,900 and 66,200 with.
