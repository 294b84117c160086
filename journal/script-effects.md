# One replica runs a script, and the others apply its effects

## The problem

[Every replica runs each script](scripts.md), and the log carries its source each time. A claim of the nearest driver cost ten plain writes. A study in which followers did nothing at all reached 0.39 of that, and the aim became 0.4.

## What was built

[This patch](spikes/script-effects.patch) has one machine record a script's effects and another apply them, in two forms. Both end with the same state hash as a machine that runs everything.
**It has no messages between nodes,** so the figures for a group are computed. The load is the dispatch example's, with two drivers freed for each claim. These are three runs on a shared AMD EPYC, and the bytes include about 12 for the meter.

| What a follower gets | Bytes | µs to run | µs to apply | Five replicas, if 1 runs it | If 1.8 do |
| --- | --- | --- | --- | --- | --- |
| The call, as today | 765 | 51, 52, 79 | | 260 | 260 |
| The commands that wrote, as in Redis | 215 | 55, 56, 57 | 15, 18, 18 | 128 | 158 |
| The rows that changed | 2,135 | 69, 69, 73 | 8, 9, 10 | 106 | 154 |

Applying is 48% of such a request's cost over five real nodes. So commands would leave 0.76 of today's cost, or 0.81. Rows would triple the bytes on the links, which would take back their lead.

## Where the effects could come from

| | In the log, from a leader that runs the script first | Beside the log, after the commit |
| --- | --- | --- |
| What the script sees | Data that lacks the entries in flight, and an earlier time. Each replica must check its replies, and so make its reads. | What it sees today |
| How often that check fails | With 100 requests in flight, 24 of 3,000 saw other data. **But every claim saw another `TIME`, and another ID from `XADD`.** So the leader would need a second copy of the state, with all writes applied ahead of the commit. | Never |
| [Early commit](early-commit.md) | Kept | The client's node cannot wait for the leader's effects, so it runs the script too. That makes 1.8 runs. |
| The meter | Travels with the effects | The same |
| [Disputes](../docs/runbook.md#replicas-hold-different-data) | A leader with wrong data writes it into every replica, and their hashes agree. | Followers that take the leader's effects stop being witnesses against it. |
| What else it costs | A second copy of the state | A message for each entry and follower; a timeout and a run when it is lost; followers' reads wait for it |

## The decision

**Every replica still runs each script.** A fifth less is not worth the one check that finds a leader with wrong data, or a second way to apply an entry.

Cheaper [trees and searches](cheap-apply.md) brought a claim to 0.77 of 0.4.0's cost, in one run beside it, and other changes then to 0.65 to 0.70. With effects it would be about 0.55. **So they do not reach 0.4 either.**

The source could leave the log if groups stored their scripts. That would save about 600 bytes a request here, and was not built. Lua itself is a quarter of the cost, and its profile is flat.
