# H964. With a zone dark and a survivor starved, most requests fail

**State:** not reproduced. It was seen once, and has not been staged on one machine.

**Found by** a model, on [fifteen machines](../full-size.md#fifteen-machines) at 100,000 requests a second.

**How it showed.** Five nodes went silent while the host of a sixth withheld 72% of its time. For the next 30 s, until the zone returned, about three requests in four failed. There were 114 elections, where 40 were needed. No answer was wrong.

**Suspects.** Most of the starved node's groups had no majority without it, but it was in only a third of the groups. Their clients timed out, reconnected, and moved on to other nodes, whose connections they then held while their requests waited for the same groups.
The nodes sent about 27,000 packets a second each, of which 3,000 went to their peers, and the senders counted 2.3 million failed attempts to connect. The machines' network ran in one thread on those same starved hosts.
So the spread to healthy groups may be the lab's clients' doing, the network's, or the nodes' handling of new connections.

**Left to try.** Run the lab's dark zone with one survivor paused for 70% of its time, with and without `--spare`, and compare the groups that do not have that node.

**Test.** None.
