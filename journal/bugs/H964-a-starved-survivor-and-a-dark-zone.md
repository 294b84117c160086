# H964. With a zone dark and a survivor starved, most requests fail

**State:** open. It has been staged on one machine, and traced to the clients' connections.

**Found by** a model, on [fifteen machines](../full-size.md#fifteen-machines) at 100,000 requests a second.

**How it showed.** Five nodes went silent while the host of a sixth withheld 72% of its time. For the next 30 s, until the zone returned, about three requests in four failed. There were 114 elections, where 40 were needed. No answer was wrong.

**Suspects.** Most of the starved node's groups had no majority without it, but it was in only a third of the groups. Their clients timed out, reconnected, and moved on to other nodes, whose connections they then held while their requests waited for the same groups.
The nodes sent about 27,000 packets a second each, of which 3,000 went to their peers, and the senders counted 2.3 million failed attempts to connect. The machines' network ran in one thread on those same starved hosts.
So the spread to healthy groups may be the lab's clients' doing, the network's, or the nodes' handling of new connections.

**Staged.** Fifteen nodes took 4,000 requests a second from 3,000 connections, on three cores. Zone b was paused, and a cgroup then held one survivor to a quarter of the processor time that it had been using. A third of the groups needed that node.
These are the writes to the *other* groups, from one run each.

| Clients | Median, ms | Of which for a free connection | Changes of leader, where 40 were needed |
| --- | --- | --- | --- |
| As usual, with a timeout of 500 ms | 471 | 358 | 80 |
| With 48 spare connections to each node | 415 | 346 | 100 |
| With a timeout of 3.5 s | 2,423 | 2,312 | 84 |

**Cause.** The healthy groups' nodes answered in about 50 ms. A node holds a request for a stopped group for up to 3 s, so that a client sees an election as a pause. Those requests took every connection that the clients had. A client whose request timed out
also moved on to another node, which is why spare connections did not help. Patient clients fare worst, since each of their requests holds its connection longest.

**Left to try.** Once a group has answered nothing for a whole deadline, refuse its new requests at once, but for a few that probe it. That must not feed a storm of retries, which is why refusals are now slow and rationed. It was not built.

**Test.** `TestStoppedGroupsLeaveConnectionsForTheOthers` in `internal/lab/scenario` is marked. It only pauses a majority of half the groups, so no starvation is needed.
