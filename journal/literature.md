# Asymmetric and partial links: what was known, and what we took

This sums up the reading and the experiments done before the build. The sources, and how much of each we
saw (for most papers only the abstract), are in [raft-on-bad-links](research/raft-on-bad-links.md),
section 5. Figures are from prototypes: a five-node simulation of one group
([three-bets](research/three-bets.md)) and an echo over real sockets ([transport](research/transport.md)).

## The literature

| Source | What it says | What we took |
| --- | --- | --- |
| Ongaro's thesis | Pre-vote, stepping down without a majority, and ignoring votes just after hearing a leader. | All three, as the floor. |
| Cloudflare's outage of November 2020; Jensen, Howard and Mortier | A half-failed switch left etcd with no stable leader. Pre-vote might have prevented it. | Partial failure is real, and a leader change is itself a harm. |
| Howard and Abraham | Plain Raft loses liveness on partial links, and so does pre-vote alone. With check-quorum too it holds. | True for links that are up or cut. Ours are also slow, lossy or choosy, so we tested it. |
| Omni-Paxos | Needs only one node that reaches a majority. | A candidate must first be in two-way contact with a majority. We kept Raft's rule on logs. |
| NIFTY | Of 51 failures from partial partitions, 75% were catastrophic and 84% silent. Route around the cut. | Relays, extended from cuts to loss, and a doctor that names the link. |
| CockroachDB's store liveness | Promises of support between pairs of stores, shared by all groups; the lease is what a quorum promised. | The shape of the guard. Ours are 400 ms, not 3 s, and are not written to disk: a restarted node waits out the longest. |
| ScyllaDB | One failure detector in place of each group's heartbeats. | The sharing. But a live process is not a working leader, so entries and disks are watched too. |
| TigerBeetle | The primary abdicates when small messages pass and large ones fail. Its simulator heals a core and demands progress. | Both. It gave up adaptive routing for the sake of tail latency, which is a warning for relays. |
| Dynatune, BALLAST | Tune the timeout to the link. | Only upwards. Tight timeouts suffer when delay jumps. |
| Bodega | Leases for local reads at every replica. | Nothing: each write must then reach all of them, which is what bad links deny. |
| Metastable failures | Retries often sustain an outage. | Budgets for retries, and holding requests through elections. |

## The experiments

"Stock" is etcd/raft with pre-vote and check-quorum on.

**Clean cuts, even one-way, are a solved problem for liveness.** On 1,000 random graphs with a connected
majority, stock always committed and kept its leader. In 74 of them, though, it opened a window in which
a lease read would be stale. So our lease counts from when a promise was *asked for*.

**Gray links are not.** With links that pass heartbeats but drop entries, 39 graphs of 1,000 committed
nothing at 10 s; with a slow majority as well, 90. Staged, stock stayed stuck 100 times of 100. So a
leader watches its entries, and not only its heartbeats.

**A minority can still depose a leader.** A node stranded at a higher term did so in 200 staged runs of
200, though never by chance in 4,000 graphs. The prototype's leader re-elected itself, for a gap of 9 ms.
The build [rewinds the stranded node](structure.md#where-the-build-left-the-first-design) instead.

**Slow is not dead.** A jump to a 580 ms round trip deposed stock in 48 runs of 50, and it then could not
elect anyone. Tying step-down to the lease needs a promise of 750 ms to survive that, and a crash then
costs 773 ms. Staying while support merely *arrives* lost no leader in 500 jumps, and a crash cost 442 ms.

**Loss hurts through the transport, not through Raft.** On datagrams, an hour of 30% loss on all the
leader's links caused no election. Over real sockets, at 300 messages a second and 30% loss one way, the
p99 of an echo was 1,404 ms on TCP with BBR, 22 ms on QUIC and 8.5 ms on UDP with resends and copies. Cubic
stalled. Hence a [transport](transport.md) of our own.

**A leader that commits may still be useless.** In 13 to 15 graphs of 4,000, with or without relays, the
good majority's writes waited over 10 s to reach it. It took both a handover and letting any member pass
a request on to bring that to none. Handing over at the first bad spell made one 300 ms blip cost an
election in 50 runs of 50, so only repeated spells count.

## What did not work, or cannot

- Ranking candidates by the steadiness of their links barely helped (15 failures became 13), and added
  over a second to failover on slow links. The build uses steadiness only to order the turns.
- Two or three fixed copies of each packet overloaded a 50 Mbit/s link: p99 304 and 482 ms, against 26.
- "No leader change after 10 s" cannot be kept for a leader outside the good majority, which looks like a
  member until its links fail. [Promise 5](../docs/guarantees.md) is worded accordingly.
