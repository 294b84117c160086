# Idle nodes and quiet groups

## The problem

[600 idle nodes](speed-after-rows-and-turns.md) cost 1.51 times the processor time of the release `3f89889`, sent 1.29 times the packets, and formed in 29 s against 21. The busiest node cost 3.7 times as much.

A profile of 40 idle nodes showed that the work hardly matters, and the waking does. The release switched context about 400 times a second in each node, at some 40 µs each. Its ticks took 4.5% of the time, and encryption 4%.
Only 167 of those switches were for heartbeats. Most of the rest were for Go's timers.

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
| [A quiet group's followers serve their own reads](spikes/quiet-follower-reads.patch) | Packets a request fell further, to 8.56 and 6.45, and a read took one round trip. **But when a line then narrowed to 30% behind 500 ms, 5 of 84 cases left 29 to 163 writes in doubt,** against none of 84 before, and none of 80 with all the changes above. It also did so with prompt acknowledgements. In two such cases several senders' first cuts came only once the buffer was nearly full. We suspect that the leader's polls are what lets a link see a climb in time. Busy followers may have the same weakness. |
| Never doze, or always | At 333 requests a second the three builds, side by side, cost 1,186, 1,236 (as it is) and 1,183 µs. At 30 a second never dozing cost 16% more. The threshold stays. |
| Calm Go's monitor | It makes a quarter of a quiet group's switches and takes 8% of the time, since each sync of the log sends it back to polling every 20 µs. Only the timer slack of its thread could slow it, and another thread may not set that without a privilege. |
| Append at once to only a majority | Not built. It would save a third of a write, but each would wait for the slower of two disks, and not the second of four. |
| Leave the socket unread for a moment after each tick | Not built. Requests would wait too. |

**Half the packets is out of reach for five replicas.** A clock-free read takes four packets, and a write eleven, so the usual mix takes 5.5 before any heartbeat, where the release sends 10.
