# Followers desert a leader that half works

## The problem

On links of 290 ms (D), a failover took 2.62 s of the 2.85 s that a write has. So any time that a write had spent on a failing
leader cost it its deadline: [L7](bugs/L7-late-fall-misses-the-deadline.md) and [K85](bugs/K85-leader-fails-by-degrees.md).
[The earlier work](late-falls.md) made the leader quicker to judge itself. But its evidence is a round trip old, it waits a second
to be sure, and its resignation then crosses its own bad links. It resigned two to four seconds after a fault began.

The sweeps draw such a fault once in 10,000 cases, so we staged it directly, with and without the relay and leases:

| Staging | What happens to the leader of a slow majority |
| --- | --- |
| Late | Its links lose 60%, and it dies a second later. |
| Delayed | What it sends takes 915 ms, and 60% of what it is sent is lost. |
| Degrees | Its links lose a tenth more every 250 ms. |
| Any | Its links go bad in any of the simulator's ways, and it may die within 3 s. |
| Gray | All links outside the majority go bad, or have long been so when it dies. The majority's delays are random. |

## The choice

**The followers act** (`guard/desertion.go`). One that finds its leader `Late`, or sees a new and heavy loss, says so at once. It
leaves once that is confirmed, if a majority that it reaches steadily has said the same. The long support of slow links was there for
leases, so a leader without leases is not waited for, and a lease is now only 100 ms longer than the round trip. None of this applies
where round trips are under 150 ms.

**A split vote costs one one-way delay.** Under a leader that half works the logs keep moving, so several followers each think their
own the longest. The best now goes to the next term as soon as it hears a rival, and nobody waits for a candidate whose log cannot win.

Each row adds to the last. These are failing cases among the first few, which we tuned on.

| | Late | Degrees | Any |
| --- | --- | --- | --- |
| Before | 48 of 48 | 44 of 48 | 81 of 200 |
| Desertion, after two spells of being `Late` or a long one | 33 of 48 | 30 | 45 |
| A deserter's log stands still, and hopeless candidates are not waited for | 24 of 48 | 29 | 37 |
| Shorter leases | 33 of 96 | 29 | 36 |
| The best candidate moves on from a split at once | 26 of 96 | 27 | 32 |
| New heavy loss is a warning, and confirms one spell of being `Late` | 6 of 96 | 20 | 29 |

On fresh cases:

| Staging | Cases that fail, before | After | Writes that fail, before | After |
| --- | --- | --- | --- | --- |
| Late | 298 of 300 | 32 | 1,909 of 16,000 | 78 |
| Delayed | 100 of 100 | 0 | 1,459 of 5,340 | 0 |
| Degrees | 168 of 200 | 94 | 922 of 10,660 | 179 |
| Any | 180 of 500 | 77 | 1,992 of 26,660 | 558 |

Gray, on its first cases, was no better: 2 of 300 before, and 3 of 200 after. None of 1,500 fresh cases of `TestGrayGraphs` fails. A leader whose own links began to lose 30%, at 280 ms, stayed in all of 100 cases.
On five real processes, in one run each, Delayed at 270 ms failed 16 of 45 writes before and none after. Late at 250 ms failed 2 and none.

Stalls split votes too, which failed one run of the promise check's `failover-single-relay` before this change. A pause of 200 ms makes a voter `Late`, and it is then not `Preferred` for two seconds. Each
candidate sees its own return a one-way delay before the others do. With such pauses staged around a failover at 250 ms, 16 of 300 cases failed before, 14 of them with a split, and 2 fail now.
In one of those the same two candidates split twice. Ranking two rivals without `Preferred` would cure that, but could elect one with gray links. It was not tried.

## What was not kept

| Option | Result | Why not |
| --- | --- | --- |
| Any spell of being `Late` suffices | Late: 14 of 96, against 26 | At 290 ms a pause of 140 ms would cost a leader. |
| A loss of 10% counts as being `Late` | Late: 7 of 48, and more writes failed in Degrees | It deposes leaders whose links count as connected. |
| The last 32 packet numbers measure inbound loss | Late: 3 of 96, against 6. Degrees: 40 of 96, against 46 | That is within chance, and jitter looks the same. |
| No warning once a relay is in use | Late: 17 of 96, against 6 | The relay leads over the same bad links. |
| Voters send their votes unasked | Not built | It saves one delay, and gives up the pre-vote. |
| The first append leaves with the request for votes | Not built | Two candidates would write different entries in one term. |

## Wrong guesses

- **That earlier evidence would be enough.** It made more writes fail in Degrees, since it made more votes split.
- **That a deserted leader is no candidate.** It has the longest log, and so the others left it a turn, or yielded to it.
- **That only an append ends a pre-vote.** An early commit reaches Raft as the leader's heartbeat, and did so too. That cost up to 1.8 s.
- **That a restarted voter's state cannot pass for a pre-vote.** It had to be proven, for no reason that we could find, and one that the leader never reached cost each election a round trip.

## What it costs

- With `--lease-reads`, a lease on a link of over 300 ms has less margin, and lapses for 600 ms after a warning. Reads then ask a majority.
- On slow links, a leader that pauses for over 400 ms is now replaced. It used to have up to a second.
- A failover after a split uses more terms, at most three.

## What remains

Heartbeats are small, and get their copies first. A leader whose links drop only large packets, or lose 20 to 60%, is not `Late`, though a write
may need two resends. Its followers could count overdue writes against it, but an overload makes those too, and a link that loses 30% counts as connected.
