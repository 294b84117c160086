# The expiry of a write

## The problem

`UNKNOWN` meant that a write might take effect at any later time. One node's packets had only to be a second late for such a write to overwrite a newer, acknowledged one ([F600](bugs/F600-a-write-in-doubt-lands-late.md)).
We wanted an attempt that has been answered to be before every later command, or never applied. The answer must still come within 3 s, from a node that may hear nobody.

## Why a bound on logging is enough

Suppose that no leader logs an attempt after the moment of its `UNKNOWN`. A later command is then served by one of three leaders.

| That leader is | Why the attempt is not after the command |
| --- | --- |
| The one that logged it | A write goes behind it in the log. A read already waits for every uncommitted write to its keys. |
| A later one | It serves nothing until an entry of its own term is committed. The attempt is before that entry, or can never be committed. |
| An earlier one | It can neither commit nor confirm a read. |

So an entry that lies uncommitted in a deposed leader's log needs no rule. A move of slots needs none either: the attempt is before the release in one log or after the adoption in the other, or else it is refused.
One entry is not final, though. A write that proves costly, or finds no room, is proposed again. So the check is in `group.write`, which every queue leads to, and the leader remembers the expiry beside the write's ways back.

## Options

| Option | Verdict |
| --- | --- |
| Refuse by the date of the write's ID | It trusts wall clocks. The audit that found the bug tried it, and six tests of wrong clocks failed. |
| Have the origin commit a fence before it says `UNKNOWN` | A node that is cut off cannot, and it must answer. |
| Make a connection's next command wait for its last | It misses a client that goes on at another node, which is what we tell clients to do. |
| The audit's trial: a deadline by the receiver's clock, taken from heartbeats and checked on arrival | The idea is kept. It left out nodes outside the group, which have no heartbeats, the leader's queues, `ONCE`, a client that has closed its side, and the session's own timer. |
| A short expiry, renewed by further attempts | A cut-off node would answer after about 1 s. But a write may rightly wait 2 s in a leader's queue or on a narrow line, and would be sent again under overload. It was not built. |
| **The request's own deadline, by the receiver's monotonic clock** | Chosen. |

Every acknowledgement of a link already carried its sender's clock. The handshake now does too, so that a first write needs no further round trip.
The receiver's expiry is early by one one-way delay and by 3% for drift. That costs promise 5 nothing, since a write that is logged so late could not be answered in time.

An attempt that never left its origin needs no wait, because that node drops it once the request has ended. So a leader that is cut off still says `UNKNOWN` within a lease period.

## Frozen clocks

A monotonic clock may stop with its machine, and an expiry by it is then late. So each expiry names the reading that it was counted from, and a node that finds that it was frozen refuses those from before.
The origin sends the write again with a new reading.

Our first form took any leap of the node's own wall clock for a freeze. That let a wall clock stop writes, and `TestALeaderWhoseClockStepsForAWhileCostsNoWrite` failed. Now a peer must show it, by having counted more time or by a leap of its own.
No node can see a freeze that is shorter than a round trip, or one that stops both clocks of all its peers.

## The session's own timer

A session answers by itself if the loop is late, and sooner on a starved node. Our first form fixed the expiry as the write was submitted. A node that became starved afterwards then had to wait until 2.9 s,
and `TestAStarvedNodeAnswersInTime` measured 3.28 s. Now the two share the expiry (`kv.Expiry`). The loop notes each that it gives out, and the session forbids later ones and waits only for those.

A batch has the deadline of its newest command, but must now be logged in the time of its oldest, which the session would otherwise answer too soon.

## What it costs

- A follower that is cut off answers the writes that it had forwarded after 2.5 s, and not 0.4 s. That includes those under `ONCE`. If its links return meanwhile, they get their true replies.
- The session of a client that has closed is kept until its forwarded writes expire.
- A write that is in flight when its node becomes starved is answered from 2.5 s on, and not 2.3 s.
- A forwarded write is about seven bytes longer, and takes one uncontended lock.
- An outsider's reading ages by 3% of its idle time. After 70 to 200 s of silence on links of 100 to 290 ms, its first simulated write took up to 0.32 s longer, and none failed. On fast links nothing changed.

## What was measured

| Check | Before | After |
| --- | --- | --- |
| `TestLatePackets` | 6 failures in 20 cases, with the expiry left off the wire | None in 400 |
| The schedule `late` on real processes, in its first form | 0.4.0 broke `unknown-is-not-late` 12 times | Its present form judged 25 writes, and none was late |
| The schedules `random` and `choked` | 0.4.0 broke it 10 and 6 times | 241 and 296 were judged, and none was late |
| 1,000 cases each of `TestSlowestFailover`, `TestTwoSlowFailovers` and `TestJumpsInDelayCostNoWrite`, and 2,500 gray graphs | No failure | No failure |
| Writes and reads that got `UNKNOWN` in `busy`, three runs each on three shared cores | 4,816, 4,953 and 6,809 | 5,689, 6,750 and 9,386 |

The last row may be noise, since bulk loads end in doubt by the thousand. We suspected that an origin sends a write again after it has expired, and tried to refuse it instead.
In the simulator's narrow lines and late packets that would have changed the answer of one write, so the rule was not kept.
