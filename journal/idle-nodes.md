# Idle nodes and quiet groups

## The problem

[600 idle nodes](speed-after-rows-and-turns.md) cost 1.51 times the processor time of the release `3f89889`, sent 1.29 times the packets, and formed in 29 s against 21. The busiest node cost 3.7 times as much.

A profile of 40 idle nodes showed that the work hardly matters, and the waking does. The release switched context about 400 times a second in each node, at some 40 µs each. Its ticks took 4.5% of the time, and encryption 4%.
Only 167 of those switches were for heartbeats. Most of the rest were for Go's timers.

## Against the release

`e5837eb` and the release took turns on a fresh 32-core EPYC, three times each, with `measure.py BINARY quiet:1600 idle:600`. That build also has the day's other changes, above all clients' sockets in a poller.
Ratios are of medians. Every verdict was `ok`, no request failed, and no leader changed. The host withheld 9% of the release's second run.

| Figure | `3f89889` | `e5837eb` | Ratio | Before | Aim |
| --- | --- | --- | --- | --- | --- |
| 600 idle nodes: cores | 14.6, 14.9, 13.1 | 6.3, 5.8, 5.6 | **0.40** | 1.51 | 0.5 |
| Packets, thousands a second | 81, 80, 81 | 50, 49, 50 | 0.62 | 1.29 | 0.5 |
| The busiest node's millicores | 34, 32, 27 | 39, 32, 29 | 1.00 | 3.7 | |
| Memory with watchers, GiB | 9.2, 9.3, 9.2 | 7.9, 7.9, 7.9 | 0.86 | 1.32 | |
| Threads with watchers, thousands | 5.2, 5.3, 5.2 | 10.0, 10.3, 10.0 | 1.92 | 1.92 | |
| Seconds to form | 22, 26, 21 | 18, 18, 19 | 0.82 | 1.36 | |
| At 5,000 a second: write p50, ms | 244, 316, 176 | 192, 114, 119 | 0.49 | | |
| The worst group's write p99 | 555, 893, 309 | 618, 205, 277 | 0.50, within the noise | 2.3 | |
| One group at 1,600 a second: µs a request | 1327, 1495, 1286 | 938, 994, 846 | 0.71 | 0.92 | 0.5 |
| Packets a request | 10.4, 10.2, 10.4 | 8.1, 7.7, 7.7 | 0.75 | | 0.5 |
| Read p99 | 2.0, 2.4, 2.0 | 2.2, 2.4, 2.2 | 1.1, within the noise | | no worse |
| Write p99 | 2.9, 3.6, 2.7 | 2.9, 3.0, 2.4 | 1.00 | | no worse |

**Only the idle processor time meets its aim.** The long waits at 5,000 a second are probably those of the one disk, which is asked for 5,000 syncs a second.

## What each change gains

*Local* figures are for one of 40 processes on two cores of a busy machine, from one run each. Its processor times wander by a third, so go by the counts.

| Change | The cause | What it gains by itself |
| --- | --- | --- |
| Chores wake together (`rhythm`) | A dozen timers each woke the process, a second thread and Go's monitor. | Local switches a second: 444 to 388 |
| No periodic work grows with the cluster | Each node reviewed all 600 addresses ten times a second, listed all nodes for its watcher four times, and decoded its cluster file twice. Each tick visited every session, and the catalog's voters have 600. | 388 to 325, with the free space measured along with the chores. The part that grows was not timed alone |
| Founders wait for the catalog | The catalog is born only when all nodes but one have started. After two seconds without it, every node asked every other. All those sessions were renewed when the cluster got its ID. | Simulator, 90 nodes that start in waves: at most 25 sessions each, from 89 |
| A zone is told in stages | The news of a dead or sick node began a handshake with its whole zone in one turn. | 16 in a tick, from 200. The last node of such a zone hears 0.4 s later |
| Followers rest, and keep step | Twelve of a group's twenty directions join two followers. And each heartbeat woke its receiver at another moment than its own tick. | Local packets a second: 170 to 104, where the release sends 134. Switches: 328 to 189 |
| Answers are acknowledged with the next heartbeat | The link acknowledged each follower's acknowledgement with a packet of its own, after a timer of 2 ms. | Simulator, packets a request: 10.55 to 9.35 at 333 a second, and 7.51 to 7.12 at 1,600 |
| The slot map looks only at a group's members | It tried every node of the zone for every group, and at worst every group again for each of those. | 1,000 nodes and 2,000 groups, on a busy core: 38 ms to 16 in three zones, and 429 to 10 in eight |
| A join's news leaves in stages | As for a zone. | The seed still meets every node, but 16 in a tick |

**Wrong suspects.** The catalog's own heartbeats explain all the extra packets among 40 nodes, but are under 2% among 600. The watcher takes no processor time, though it holds 2 MB.

## Resting

Two nodes exchange every third heartbeat while both only follow a punctual leader in the groups that they share, their link has no fault, and round trips are under 100 ms. That must have held for a second.
A leader's heartbeats, and the support that it gets, never slow down. Nodes with many groups mostly lead one of each other's, and so never rest.

- **Why three.** Support lasts 400 ms, and a link's delay may jump by 300. With every fourth, followers would lose contact for a moment.
- **Failover is no slower.** Followers are back at the full rate about 120 ms into a leader's silence, and at once on a notice of death.
- **The price.** A cut between two idle followers is noticed about 120 ms later. A lost answer is resent only once a later packet has been acknowledged, and so up to two heartbeats late, or four between followers.
  That delays a write only if most followers' answers are lost together, before any loss has ended the rest. A follower's commit notice now comes just after its tick, so it may apply a tick later.

## What lost, or was not built

| Option | Outcome |
| --- | --- |
| [A quiet group's followers serve their own reads](spikes/quiet-follower-reads.patch) | Packets a request fell further, to 8.56 and 6.45, and a read took one round trip. But real processes on two busy cores sent no fewer (6.55 and 6.44, against 6.59 and 6.36), probably because one late read sends the next 256 to the leader. Narrow lines may be worse too: see below. |
| Never doze, or always | At 333 requests a second the three builds, side by side, cost 1,186, 1,236 (as it is) and 1,183 µs. At 30 a second never dozing cost 16% more. The threshold stays. |
| Calm Go's monitor | It makes a quarter of a quiet group's switches and takes 8% of the time, since each sync of the log sends it back to polling every 20 µs. Only the timer slack of its thread could slow it, and another thread may not set that without a privilege. |
| Append at once to only a majority | Not built. It would save a third of a write, but each would wait for the slower of two disks, and not the second of four. |
| Leave the socket unread for a moment after each tick | Not built. Requests would wait too. |

**Half the packets is out of reach for five replicas.** A clock-free read takes four packets, and a write eleven, so the usual mix takes 5.5 before any heartbeat, where the release sends 10.

A differing digest is still answered with every changed list. That happens only while a node is behind, at most once in five seconds.

## A wrong guess about narrow lines

With quiet follower reads, a line that narrowed to 30% behind 500 ms left 29 to 163 writes in doubt in 5 of 84 cases of `TestLinesTooNarrowForTheLoad`. None of 84 had failed before, and none of 80 failed with resting alone, so we blamed the reads.
But case 38 then failed in just the same way without them, and we did not find out why. The pacer was changed soon afterwards. With that, in 100 cases (`-first 8 -cases 3000 -shards 30`), 7 fail with resting off, 6 with it on, and 9 with the reads as well.
They are of the kind of [L8](bugs/L8-deep-buffer-leaves-writes-in-doubt.md).

Most simulated faults strike in a cluster's first two seconds, before anyone rests. `TestGraphsThatStrikeARestingGroup` waits, and passed its 2,000 cases. So did 1,140 cases of `gray_test.go`, run once with their faults put off by three seconds.

## For runs on real machines

- **Hosts.** Placement goes by each node's `host`. It cannot infer that from addresses, since a released cluster file must keep its founders. With four nodes on each of 150 hosts no group shared one, but 30 to 50 hosts led all 120 groups, and
  the catalog had two voters on one. Now no host leads more than two. The last group may take two nodes that already have a replica.
- **The lab's connections** are shared by each node's expected requests, and a request that waits takes one that another node has freed. Before, it could wait out its 500 ms beside idle connections. This was not timed alone.

## Is `full-rate-gray` only saturated?

Its 15 nodes and 120 groups were run on two cores, with 1,250 clients and the proxy given priority. At 300 requests a second the nodes took 1.30 cores, and the release's 1.19, beside the lab's 0.4. So this build has a third less room there.
At 2,000 a second its write p99 was 480 to 800 ms in three runs, and a fourth collapsed. The release's was 150 to 290 ms. Two runs each with one rule turned off were no better:

| Turned off | Write p99, ms |
| --- | --- |
| Waiting in the kernel, so that the loop always dozes | 618, 837 |
| The two extra processors | 874, 1,236 |
| Both | 674, 456 |
| Work in place | 933, 751 |
| Symptoms of sickness | collapsed, 1,319 |
| The catalog's own links, by giving it group 0's voters | 819, 996 |

Yielding is off by default, and polls go to everyone under loss. So we found no rule to blame, but **two saturated cores are still worse off than under the release.** Without that priority for the proxy, one run at 800 a second fell into
[H32](bugs/H32-searches-keep-a-shared-queue-full.md) and stayed there, where the release's one run passed.

On 32 cores at 205,000 a second, the release failed 11 to 24% of requests, and `1cc2049` 15 to 50%. The host withheld up to a third of the time in that series, so it shows only that both collapse.

`f05b2b0`, with all the day's changes, then took turns with the release on 32 quiet cores, at the usual 190,000 a second for 8 s. Every verdict was `ok`, and no leader changed. Both builds' first runs lost 12 s to the host.

| `full-rate-gray` | `3f89889` | `f05b2b0` |
| --- | --- | --- |
| Failed, of 1.52 million | 36,896, 11, 6,277 | 9,646, 0, 0 |
| Write p99, ms | failed, 2,079, 3,982 | 4,535, 592, 1,062 |
| µs a request | 104, 103, 104 | 101, 103, 104 |

So there it is no longer worse, though it is far from the aim of 40 ms.

## `full-layout` still fails

In the same series `f05b2b0` had 65 s to form 600 nodes behind the proxy, and run for 10 s. Once it did not form. Twice it did, and served next to nothing by the load's seventh second, at 20,000 and at 40,000 a second, with 18 and 54 changes of leader.
We stopped those runs before their answers were checked. The release was not run again; earlier it failed 94% of requests. With no proxy the same nodes form in 18 s, so suspect
[H32](bugs/H32-searches-keep-a-shared-queue-full.md) first: searches for a relay should slow down when they find nothing. Even then, 40,000 requests at a quiet group's cost would take all 32 cores.

The three series on this page took about 10 core-hours.
