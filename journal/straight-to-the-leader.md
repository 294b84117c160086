# A node outside a group goes straight to its leader

## The problem

Such a node knew no leader. It gave each request to a member of its own zone, which passed it on. That is two more hops, and work for a third node. If that member fell silent, the request waited
a whole election timeout: 311 ms in the simulator, for one that takes 5. At 600 nodes this is the usual way of a plain client's request.

But the member has what the outsider lacks: heartbeats with the leader, a measure of the loss, and relays.

## The design

- With a request, at most once a second, the origin asks who leads. It puts the question again to the node that is named. **Only the leader's own answer opens the straight way,** which also proves the link in both directions.
- The leader declines while its link to any living member in that zone is cut or loses packets. Those links cross the same line, and are measured all the time.
- Only first attempts go straight. A write does so only if the leader was heard in the last 400 ms, since one that goes to a dead node stays in doubt. A `PUBLISH` has only one attempt, and never does.
- A small first attempt that the **link** has not had acknowledged after four round trips and 15 ms is made again through another member, at the next tick. A leader that is slow to commit still acknowledges packets, so this adds nothing to an overload.
- A request that has waited an election timeout asks who leads at every tick, and is repeated as soon as the term has risen.

## Figures

The simulator, with twelve nodes and every link at 1 ms (`core/wholeads_test.go`). One run of 600 writes from the moment of the fault: the median, the 99th percentile and the longest, in ms.

| Fault | Through a member | Straight |
| --- | --- | --- |
| None | 7.0, 7.7, 7.9 | 5.0, 5.5, 5.6 |
| The zone's first member falls silent | 7.2, 7.9, **334** | 5.1, 5.6, 5.6 |
| The leader falls silent | 5.2, 7.4, **932** | 5.2, 5.6, 409 |
| The leader is killed | 5.1, 5.6, 12.4 | 5.1, 5.6, 12.3 |
| The two zones are cut apart | 9.4, 10.4, 38 | 9.4, 10.4, **63** |
| 2% loss between zones | 7.1, 8.0, 12.6 | 7.0, 7.9, 8.5 |
| 30% loss between zones | 7.0, 8.2, 13.3 | 7.0, 8.1, 14.4 |

The price is the requests that are under way at the moment of a cut. Where a hop within a zone takes 0.1 ms, the gain without a fault is 0.2 ms, and the member's work. Real processes were not timed.

## What was weighed, and wrong guesses

| Option | Verdict |
| --- | --- |
| Leaders announce themselves to every node | 600 messages an election, and it says nothing of the link. |
| The member that passes a request on sends a hint | A message for each request, or state in a router that has none. |
| Hedge when the *answer* is late by a few round trips | Every write to a leader with a slow disk would be sent twice. |
| Ping a quiet leader before a write | That is a round trip between zones, where a member's ping is within the zone. |

The first version took 319 ms over a cut link although it noticed within 30. Its second attempt chose "the member that was heard last", and that was the leader again.
It also took 926 ms over a silent leader: the attempts backed off past the election. Hence the last rule above.

An outsider still has no early commit, and its reads are served by the leader and not by the follower beside it.
