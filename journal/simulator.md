# The simulator

`internal/sim` runs real `host.Host` values, and so the guard, replica, link and kv code that ships, in
one goroutine on a seeded network, disks and clocks. A failure prints the command that replays it:

```
go test ./internal/sim                                  # a fixed sample
HOLDFAST_FULL=1 go test ./internal/sim                  # everything below
go test ./internal/sim -run TestSchedules -case 969     # one case, with its trace
go test ./internal/sim -run TestSchedules -first 10000 -cases 5000   # seeds that CI never tries
```

A case number names a run only for one version of the code: a change that moves one packet changes all
that follows. So the case numbers in [bugs.md](bugs.md) are history, not regression tests.

## What it runs

| Test | Cases | What happens |
| --- | --- | --- |
| `TestGraphs` | 91,920 | Each of the 45,960 directed graphs of five nodes with a marked leader, relay on and off. Promise 5 wherever a majority is connected; a leader with two-way links to a majority is never deposed, even by the healing. |
| `TestGrayGraphs` | 6,000 | A majority is connected at up to 290 ms each way. Other links stay lossy, bursty, slow, flapping, narrow or cut. |
| `TestSlowestFailover` | 500 | Every link takes 290 ms each way, and a leader outside the majority dies. |
| `TestLeaderKeepsItsMajority` | 4,000 | The delay within a leader's majority jumps about while anything happens to the other nodes and links. |
| `TestSchedules` | 10,000 | Faults of every kind, then faults that spare a majority, then none. Three or five voters, one or three groups, nodes outside the group, changes of members, quorum reads with frozen clocks. |

The whole passed in 112 minutes of processor time, which was 8 min 49 s on 14 cores of a busy machine. In
13 of the gray graphs, and in none of the schedules, a write needed an excuse that has since gone. The fixed
sample takes 10 s on two cores.

## Choices

**Simulate the host, with its real links.** Packets are really encrypted and resent. That is dear: in a
profile of `TestGraphs` the curve arithmetic of the handshakes alone took about a quarter. But two of the
faults found were in the link's choice of path, and a model of the link would have hidden them.

**No search for a linearization.** Clients only append unique tokens, with `APPEND` or `MCAS`, so a value
is its own history and every check is a comparison of lengths and prefixes (`history.go`). A stale read
stops the run at the instant it is answered, so the trace ends at the fault, and writes in doubt cost
nothing. Every answered write is followed at once by a read at each node that believes it leads, which
is the read that early commit could get wrong.

**Check causes as well as effects.** An entry must be on a majority's disks when any replica first calls
it committed, and a lease is checked at the instant of a later election. Neither waits for an unlucky crash.

**Each run draws only a few kinds of fault, and some faults aim.** Our first schedules passed 1,498 of
1,500, and we wrongly took comfort. Coverage showed that 300 of them had rewound a stranded term three
times, and had never handed over for poor paths. Two additions found most of what followed: `strand`,
which strikes a candidate as it syncs its vote, and links that stay gray for a whole run.

## Does it notice?

We broke the two novel designs on purpose, and ran up to 250 schedules on each break.

| Break | Result |
| --- | --- |
| A read does not wait for uncommitted writes to its keys | stale read or the like in 26 of the first 35 |
| A read does not wait for the leader's first entry | 25 of the first 84 |
| Early commit counts one holder too few | 26 of the first 28 |
| Early commit does not check the entry's term | replicas diverge in case 29 |
| A term is rewound without a proof | two leases at once in cases 33 and 45 |
| A term is never rewound | 12 runs fail, with a replica left behind |
| Early commit counts a suspect, or counts during a change of members | **not noticed** |
| A term that had a leader is rewound | **not noticed** |

The last three need coincidences that 250 random runs do not supply; they are left to staged scripts
([mutation-check.md](mutation-check.md)). Unbroken, neither design ever gave a wrong answer.

## Where the tests ask less than the promises say

Each of these began as a stricter check, which failed. [test-changes.md](test-changes.md) judges them.

**A leader outside the majority that falls late (no longer).** Promise 5 gives a write 3 s from the tenth second. At
290 ms each way, we traced 1.86 s from a leader's crash to its successor's election, and forwarding and
committing take two more round trips. A leader on gray links can also work for ten seconds by luck.

| `TestGrayGraphs`, with the strict check | Runs that failed |
| --- | --- |
| As first written | 8 of 1,500 |
| Strain counts spells and stuck followers; a new leader skips its probe | 7 of 3,000 |
| A trickle is no progress; overdue requests take every way | 19 of 6,000 |
| Resent appends are no longer ignored | 10 of 6,000, all during the fall of an outside leader |
| Tried and dropped: hand over at two spells, and at a round trip of 660 ms | 11 of 6,000 |

For a time such writes were excused. The system has since been [changed](late-falls.md), and the strict
check is back.

**The longest log is outside the majority.** The ten seconds do not run while a restarted replica waits
for it, if that log really is longer than all of the majority's. The design says so: safety comes first.

**Majority, around a change of members.** A new leader may commit under the list before the last, as in
any Raft. The check of disks allows that, for entries synced before such a leader applied the change.

## Two late failures

At 80c9c4c, 2 of the 10,000 schedules broke promise 5, with no wrong answer. Both passed a few commits
later, but that could have been a shift in timing, so we found the causes on the old commit, and saw each
case pass there with its fix alone.

| Case | What happened | Cause | Fix |
| --- | --- | --- | --- |
| 4284 | After a jump in delay, the only follower in the majority took no entries for 1.3 s, and the leader handed over. | The leader trimmed entries that were still on their way to it, so it needed a snapshot. | The log is kept for a follower that lags but moves (`append_slow_follower`). |
| 4713 | A follower on a 290 ms link synced nothing for 3.1 s, and a write ended in `UNKNOWN`. | It rejected appends that were only queued, and each rejection queued them again: 29 MB in ten seconds. | Nothing is sent again while the link is busy ([saturated-links.md](saturated-links.md), `append_busy_link`). |

Those fixes moved every run's timing, and two other cases failed (gray graph 4188, schedule 5256). In both
a leader with a good majority at 290 ms handed over for poor paths, because its followers took no entries
for 800 ms. That is less than the two round trips that it takes to find out what a follower lacks. The
limit now allows for them, and all cases pass. Each change of timing is in effect a fresh sample, and four
failures in some 30,000 runs say that more of this rarity are likely to remain.

## Not modelled

Bandwidth, processor time, and the bytes on a disk. A snapshot is one 4 KiB parcel on the real link. At
most a minority has lost data at any time, and a seal is never rolled back with its disk. Promise 5 is
probed with plain writes only.
