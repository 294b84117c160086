# H964. With a zone dark and a survivor starved, most requests fail

**State:** partly fixed. It has been staged on one machine, and traced to the clients' connections.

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

**Fix.** A member without a majority refuses at once, but its clients then tried nodes outside the group, which held each request for 300 ms. Once such a node has done that in vain, it holds one of that group's requests at a time.
The rest are refused as soon as every member within hearing has refused them. In the lab's staging, the healthy groups' median fell from 350–550 ms to 100–350, in [three runs of each](../failover-at-peak.md#stopped-groups).

The same now holds when all the members are silent, from a patch by a model that audited the known bugs. Such a request waits 800 ms and not that patch's 300, so that a ping can return over the slowest link, and it gets `TRYAGAIN`.
On nine real nodes with one group paused, the median wait for that group fell from 2.5 s to 0.1 s.

**Left.** Requests still wait for their deadline if the members are in contact and cannot commit, as with a starved survivor. They also wait in the first 1.2 s, until the links give the silent members up.
The lab's clients leave a node for a second after `CLUSTERDOWN`, and so spend connections on the silent ones. The Go client does not.

**Tests.** `TestANodeOutsideAGroupWithoutAMajorityHoldsFewOfItsRequests` in `internal/core`. `TestANodeOutsideAGroupThatIsAllSilentHoldsFewOfItsRequests` there has lost its mark. `TestStoppedGroupsLeaveConnectionsForTheOthers` in `internal/lab/scenario` is marked.

**What a user would see.** Requests to healthy groups wait in their clients, or fail.

**What it takes, and how often.** Other groups have stopped, and no member refuses their requests, because a dark zone leaves them waiting for a starved survivor. Those requests wait for up to 3 s, and take all of a client's connections. Limit what a client has under way for any one slot.
