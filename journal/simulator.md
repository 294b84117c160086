# The simulator

2027-01-04. Current. The sections from "Does it notice?" to "Two late failures" are the history of its first form.

`internal/sim` runs real `core.Core` values, and so the guard, replica, link and kv code that ships, in
one goroutine on a seeded network, disks and clocks. A failure prints the command that replays it:

```
go test ./internal/sim                                  # a fixed sample
HOLDFAST_FULL=1 go test ./internal/sim                  # everything below
go test ./internal/sim -run 'TestSchedules$' -case 969  # one case, with its trace
```

Fresh seeds need only the compiled test, on any number of machines. Each prints its failures, a count, and a tally of
what its runs came to do. A schedule costs about 0.42 s of one core, so a million take about 120 core-hours.

```
go test -c -o sim.test ./internal/sim
./sim.test -test.run '^TestSchedules$' -first 1000000 -cases 1000000 -shards 60 -shard 7
```

A simulated cluster is founded at the newest level, as `init` founds it. From case 1,000,000,000 on, a sweep of schedules founds it at the level before, leaves some nodes
with that level's links until a fault restarts them, and then raises it. The full run has 5,100 such cases (`sweepUpgrades`). For fresh ones, give `-first` a number above 1,000,001,000.

A case number names a run only for one version of the code: a change that moves one packet changes all
that follows. So the case numbers in [bugs.md](bugs.md) are history, not regression tests.

## What it runs

| Test | Cases | What happens |
| --- | --- | --- |
| `TestGraphs` | 91,920 | Each of the 45,960 directed graphs of five nodes with a marked leader, relay on and off. Promise 5 wherever a majority is connected; a leader with two-way links to a majority is never deposed, even by the healing. |
| `TestGrayGraphs` | 6,000 | A majority is connected at up to 290 ms each way. Other links stay lossy, bursty, slow, flapping, narrow or cut. |
| `TestSlowestFailover` | 500 | Every link takes 290 ms each way, and a leader outside the majority dies. |
| `TestJumpsInDelayCostNoWrite` | 400 | The delay within a majority jumps about, and every write must be served. |
| `TestLeaderKeepsItsMajority` | 4,000 | The same jumps, while anything happens to the other nodes, links and members. |
| `TestSchedules` | 3,000 | Faults of every kind, then faults that spare a majority, then none. One to seven voters, one or three groups, every command, operators who change members throughout, long absences. |
| `TestDamagedData`, `TestSchedulesOnNarrowLines` | 1,000 each | Schedules that dwell on one kind of fault. |
| `TestLines...`, `TestNoGroupIsKeptOffAFullLine` | 178 | Thousands of requests a second on [lines of limited rate](lines.md): with room for plain resends, with too little, and beside a TCP transfer. |
| `TestDiskConformsToStorage` | 8 | The same random operations on the simulated disk and on package `storage`. |

## The blind spots

Reading the code of 94cc91b found lost writes that 30,000 schedules had not. The simulator could not have met them.

| Blind spot | Now |
| --- | --- |
| Clients used six commands. | They use all of `kv`'s table, alone, in pipelines and in transactions, with and without `ONCE` and `WATCH`. `TestClientsUseEveryCommand` fails if one is never checked. |
| Only logs were compared. | A replica's data is sampled whenever it is about to be lost or replaced, and at the end. Each sample must equal a replay of the log from birth, byte for byte. |
| Three or five voters, and no change of members while promise 5 was checked. | One to seven. Up to three operators work at once, in every act. Removed nodes restart, are wiped or rolled back, and are added again. |
| No fault lasted over 5 s. | Nodes go away while their group replaces its voters, and return to the ones that they remember. Up to an hour may pass, and request IDs may be kept for only 10 s. |
| The disk kept `Members.Term`, which storage dropped. | A conformance test sets every field by reflection, so a field that only one side keeps fails it at once. It also found two smaller differences. |
| The check of promise 5 restarted while a replica said that it waited for a longer log, was skipped after a change of members or without a trusted majority, and ran in 7 runs of 10. | It runs in every schedule, and nothing restarts or skips it. With no trusted majority, everything heals and the check begins at the instant that there is one. |

**How replies are checked.** We weighed a general search for a linearization, which writes in doubt make exponential, and
an oracle that reads the committed log, which would trust the thing under test. We chose sessions (`session.go`): one writer owns
four keys and others read them, so the keys pass through one chain of states and each reply is checked as it arrives.
The model is `kv.Machine`, given each command once and alone; `kv`'s own tests hold that to Redis. Contention stays with the
appended lists, which now also take `WATCH` and `EXEC`. `SCAN`, `DBSIZE` and `FLUSHALL` get a group of their own in one run of ten.

**What is left of the exceptions.** Two definitions remain, and both are read from the disks and the history of faults.
A replica is *recovering*, and no part of a majority, if its disk is doubted or its data is lost. While a change of members is
under way, a *majority* is one of both lists. A change is under way from its proposal until one node of that majority has its
commit on disk. That is a real limit, which etcd's Raft shares, and the guarantees state it.

**How much may be lost.** Of every list of voters that a group has ever had, a minority may have lost data and not yet caught up.
Beyond that, any number of removed nodes may be wiped. Two of three founders rolled back, with the third asleep, look exactly like a power
cut, so no design could survive that.

**An hour for nothing.** A long absence in real steps costs 8 ms of processor for each second. So mostly the whole cluster stands still while the
clock jumps. One such wait in ten really runs, for 100 s under a light load, since timers that count only waking time need that.

### Does random search find the defects?

We ran the new schedules against the guard of 94cc91b.

| Schedules | Removed node forgets (1) | Stale fence (2) | Four nodes, no leader (9) |
| --- | --- | --- | --- |
| Wider, with faults aimed at moments: 1,500 runs | none | none | 1 |
| The same, in themes: 6,000 runs | 7, first at seed 129 | 8, first at seed 2,250 | 2, first at seed 427 |
| The one aimed fault alone, on three voters | 5 of 200 | 15 of 600 | not tried |

We guessed that more kinds of fault, aimed at moments such as a restart or a change of members, would do. They did not: the faults
undid each other's work, and few clusters had the spare nodes to replace a majority. A *theme* (`themes_test.go`) therefore picks the
cluster's shape and one main fault together. Defect 2 also needed a fault of four steps (`forgetWhileCommitting`), a pause in all
other faults, and a partition that cuts off exactly the holders of the last committed entry. Without the last two it was not found in
two tries of 300 runs of that fault alone. With the defect's one-line fix, 1,000 such runs pass, so it is that defect which they find.

Those faults were written by someone who knew the defects, so the table shows that the defects stay found, and no more. The better
evidence is what the schedules found in the *new* code: six defects that nobody had staged, listed in [bugs.md](bugs.md#found-by-the-wider-schedules).

### What still fails

200,000 schedules of an early form of the unanimous quorum gave 101 failures. 22 were the check of disks itself ([test-changes](test-changes.md)),
and 66 were defects that are now fixed. None was a wrong answer. The other 13 all broke promise 5, in a majority whose links took 290 ms each way
at some time. They were sorted by their traces, and are not fixed:

| Runs | What happened |
| --- | --- |
| 8 | A voter that the majority needs is far behind, or is sent a large backlog. Catching up takes more round trips than the leader allows, so it hands over for poor paths, or a write is late. |
| 5 | A leader outside the majority falls about the tenth second, and a second fault or a jump in delay costs the election another round. |

**A million fresh schedules** (cases 1,000,000 to 1,999,999, at `96bfc92`) gave no wrong answer, no lost write and no replicas that differed. **401 broke promise 5:**

| Runs | What happened |
| --- | --- |
| 283 | A write in a connected majority was shed as overload. Those that we traced in earlier runs followed a jump in delay, or a very lossy link, that the pacer took for a full line. |
| 82 | Such a write ended `UNKNOWN`. |
| 27 | A leader that kept its majority resigned, for poor paths (19) or stuck entries (8). |
| 8 | Such a write got another refusal. |
| 1 | The last reads began during a handover. |

Only the last was traced. That is one schedule in 2,500, against 13 in 200,000 before the congestion controller. The full suite runs 3,000 schedules. It ran 10,000 of the older, cheaper
kind; 10,000 of these would be expected to hold four failures, so its pass says less than it seems to. The next thing to try is to let a pacer cut only when the bytes in flight
could account for the delay.

## Choices

**Simulate the host, with its real links.** Packets are really encrypted and resent. That is dear: in a
profile of `TestGraphs` the curve arithmetic of the handshakes alone took about a quarter. But two of the
faults found were in the link's choice of path, and a model of the link would have hidden them.

**No search for a linearization.** The clients that contend only append unique tokens, with `APPEND` or `MCAS`, so a value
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

**The longest log is outside the majority (no longer).** The ten seconds did not run while a restarted replica waited
for it. That excuse hid a group that stayed leaderless for ever. The wait is gone, and so is the excuse.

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

Processor time, the gateway, and the bytes on a disk. A snapshot travels by the real [transfer](snapshots.md#the-transfer),
but as 1 or 20 KiB of filler, with the data handed over once that has arrived intact. A seal is never
rolled back with its disk. Promise 5 is probed with plain writes only. The conformance test does not cover a damaged log.
