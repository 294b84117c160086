# A follower feeds a voter that the leader cannot reach

## The problem

With the relay off, a voter can be part of a connected majority while a leader outside that majority has no link to it. It then falls behind without limit.
When that leader dies, the next needs the voter at once, and only then begins to send it the backlog. That was the late start of
[P7](bugs/P7-slow-returning-node.md). The ten seconds of promise 5 had gone by unused.

## The choice

A voter that has had no leader for a second names one follower as its *feeder*, by a flag in its state. The feeder sends it committed entries, or a
snapshot, in the leader's term. It uses the leader's own code for that, with its cursor, window and archive, so the only new message is the flag.
The argument for safety is in `replica/feed.go`. Nobody counts the voter before it holds every earlier entry.

Three smaller delays went with it:

- A new leader asked a voter where its log ended, although its state had just said so, unless that end was in memory.
- If the voter's acknowledgement overtook the end of its snapshot, the leader asked again. That is probably the 300 ms that P7's file left untraced.
- With no archive, a replica now keeps the entries that a voter without a leader lacks, within its bound on memory.

In the simulator a voter was cut off from its leader for ten seconds, on links of 290 ms, and that leader then died. Writes failed in 269 of 300 fresh cases before,
4,836 of 15,000 in all. Now 5 cases fail, with one write each. All five use leases, and in the one of that kind that we traced the voter stood for election before the others were free, and split the votes. On five real processes, with links of 250 ms and a backlog of 3 MB, 40 of 45 writes failed before, and none after.

## What was not chosen

| Option | Why not |
| --- | --- |
| The leader hands over to a voter that reaches everyone | It has a majority, so promise 5 forbids that. |
| Appends are passed on, as requests are | That is the relay, which the operator has turned off. The leader would also come to count on the voter. |
| Every follower feeds | No follower knows which of the others reach the voter, so it would get each entry several times. |
| The feeder sends uncommitted entries too | The voter's acknowledgements would count for early commits, whose rules assume that they answer the leader. |
| A larger first window for snapshots | It would help only the simulator, whose pieces are tiny. Two real pieces already fill the link's first window. |

A first version asked for the group's level. A restarted replica learns that only when it applies an entry, which this one never does. It now asks for the link's.

## What it costs

A voter that is fed tells every member of each append, since it has no leader. Its feeder sends what the leader would have sent.
A snapshot from a feeder begins again when the leader changes. A voter that is not trusted is not fed, and nor is any during a dispute.
