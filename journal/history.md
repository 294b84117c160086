# Going back to any second

## The problem

After a bad deploy, or the loss of a region, a cluster could return only to its last full backup. Hourly ones would copy 48 TB a
day. We wanted to lose five seconds at most, with no write waiting for the backup, and no restore that holds half of a command.

Keeping each group's log beside a copy of its data is the easy part, and is as the study proposed. The hard part is where each
log must end.

## Where to end the logs

Only the last was built. The others were rejected by argument.

| Option | Verdict |
| --- | --- |
| [A cut](one-cut.md) each second | Every write would wait for the follower once a second. Behind a lossy link that is hundreds of milliseconds, and one slow leader spoils the cut for all. |
| Pause only the steps of commands that span groups | Those are writes too, and every leader must still answer at once. |
| Dates alone, as the study had it | It was written before commands spanned groups. With its second step removed, our rewind tears in 6 of 9 simulated cases with skewed clocks. |
| Stamps: each entry takes the greatest of its date and the stamps that its steps carry | It is right, but it is state in every machine, and moves must carry it too. One group whose clocks ran an hour ahead would drag all the others along, and the uncertainty with them. |
| An epoch in every packet, as in Lai and Yang's snapshots | It needs no knowledge of the steps, but changes the link's format and the hot path, and must outlast restarts. |
| Match the steps of one deal by its ID | A step may be logged twice, or be postponed, and only a replay shows which copy counted. |
| **Cut by dates, and have each step name the entries that it follows from** | It costs a few bytes in three kinds of step. A running cluster never reads them. Shortening the logs takes twenty lines, and trusts no clock. |

What the last gives up is the order of an application's own writes to two groups, inside an uncertainty of about 35 ms. A plain
backup still keeps that.

The steps of a move name nothing, since that would have changed their format. A rewind checks the groups' records of their slots
afterwards. If one has a step that another lacks the cause of, it ends that log before the step, and rebuilds that group again.
One owner for each slot is not enough of a check, because a slot can go and come back.

## One judge

Testers got five wrong rewinds out of 0.5.0, each with "done": [H1150](bugs/H1150-a-rewind-takes-an-absent-group-for-empty.md) to
[H1154](bugs/H1154-a-rewind-believes-dates-that-were-ahead.md). The cut was sound in each. But it was given a group that was not
there, an entry that had been lost, or dates that were ahead, and nothing looked at its result. `verify` and the follower each had a looser rule still.

Now one judge reads the segments in order, and says which times can be had. `verify` runs it over all of them, a rewind over a few
points about its time, and the follower over those that it writes. It makes no cut, and goes by this evidence:

| Question | Evidence |
| --- | --- |
| Is every log there? | Each group with slots at the floor is unbroken, and none has released slots to a group that is missing. |
| Was an entry lost? | The leader's mark, a leap in the log, and any step whose cause is missing or is dated after it. |
| Can the dates be believed? | They keep pace with the time that the leaders counted for TTLs, and their bounds are close. |
| Which passage of a time is right? | A stretch whose time comes back to where it would have been was wrong. |

The cut is then checked too: no log may end below an entry that was surely made by the time. That is stronger than "surely committed", and
needs only the entry's own bounds. It holds because all that such an entry follows from was made earlier still.

| Option | Verdict |
| --- | --- |
| The testers' five fixes, one for each find | Two put new facts into the marks, which the histories that exist lack. None made `verify` agree. We kept one, the leader's word of a loss, since no log below level 7 shows a loss that no other group acted on. |
| Only the check of the cut | It finds the first two bugs. It goes by the dates, so it cannot find wrong ones. And `verify` would have to cut at every time. |
| A judge of headers alone | A refusal would stay cheap. But a group that came and went, and a jump that came and went, leave no trace in any header. So a refusal now reads whole segments, though only as many as it takes to find the nearest times. |
| Keep stepping on by 250 ms when a cut fails | No list of times could then be exact, and each step replayed every group again. |
| Keep every entry's date in the judge | An hour's absence at 20,000 entries a second would take over 3 GB. It keeps one sample for each 100 ms. |

## Marks and points

Dates cannot say that a log is complete, and an idle group has none. So each answer comes after a linearizable read, which logs
nothing. We first used `DBSIZE`, as a backup does. That is refused while slots are released, and waits for loans, so the mark now
asks for the group's record of its slots.

The first design timed the marks by the follower's clock, and used no dates. It could give no moment at which the follower had
been down, though the log was all there. Now the marks only bound the dates, and their times come from the groups' own bounds.

## Files

- **One file a second for all groups.** A file for each group would be 120 requests a second, and nothing would say atomically that a second
  is whole. The price is that a rewind reads every group's log since the oldest copy, so each group is copied at least daily.
- **Every header describes the whole history,** so there is no index to rewrite and nothing to repair after a crash. A rewind finds
  its time by bisection.
- **A segment is created only if it is absent.** That is the lock, in a directory and in a bucket alike. See [H851](bugs/H851-two-followers-after-a-long-pause.md).
- **MinLZ,** as in snapshots. We did not compare it with zstd here.

## The hold

The study had the follower's index always count in `heldByAll`. It is one to two seconds behind, so every replica would have archived
nearly all of its log. It now counts only once the follower lacks half of what memory keeps. The study also had a new leader inherit the hold,
and the follower try other replicas. Neither is built. The follower tells every voter its place each 15 s instead, so whichever leads next has the hold: [H1157](bugs/H1157-a-new-leader-drops-the-followers-log.md).

## Object storage

We chose AWS's library for its chain of credentials. With it the program has grown from 68 to 81 MB, not all of which is the library's.
Tests against SeaweedFS found two faults of ours. The library does not ask again for a reply that broke off. And that server goes on
listing a prefix that has been emptied, so a refused rewind could not be run again.

## One city

A move of slots from the backup, as in [restoring a group](restoring-one-group.md), would be atomic. But other tags share the slots. So
`restore-tags` is the importer's one step, with an excerpt of the backup as its source. It first forgot loans: [H850](bugs/H850-restore-tags-drops-the-lent-half.md).

## Measured

`bench/history.sh` ran `full-rate` on one 32-core machine: 15 nodes, 120 groups and 190,000 requests a second, for 30 s. The follower shared those cores,
and made its first copies meanwhile. The two kinds of run took turns.

| | Alone | With the follower |
| --- | --- | --- |
| Worst write p99, ms | 144.8, 29.8, 28.5 | 42.1, 40.4, 42.1 |
| The nodes' CPU for a request, µs | 82, 81, 82 | 81, 82, 81 |
| The history's age, median and worst, s | | 1.5 and 2.0 in each |
| The follower's CPU, s | | 9.0, 8.3, 8.1 |
| Rewinding about 590,000 entries, s | | 3.2, 3.5, 3.6, which is 17 s of a core |
| The uncertainty, ms | | 38, 39, 39 |

The headline holds, but is probably about 12 ms worse. We do not know how much of that comes from the follower taking the nodes'
processors, and how much from the nodes' own burst of work each second. The history took 305 MiB in each run, or about 0.9 TB a day.

Smaller runs, of six nodes at 3,000 requests a second, gave the same age through gray links. Through a silent leader or a dark zone it first reached 5.8 s: the follower waited
2 s for the leader, and only then 1.5 s for a survey. The survey now begins after 450 ms, and the worst ages were 3.9, 3.7 and 3.7 s.

Loading a copy and writing it out again runs at about 150 MB/s, most of it in the kernel. Blocks of 32 KiB in the scratch store gave 220 to 240 MB/s, but took no less processor
time, and would slow the replay's reads. We left it.

## How long it takes

| What | Size | Time |
| --- | --- | --- |
| The first copies † | 2 GB | 34 s |
| `verify` † | 2 GB, and 70 s of log | 8 s |
| `rewind` † | 2 GB, and 20 s of 25,000 writes a second | 43 s, or 39 s of a core |
| `rewind` ‡ | 120 groups, and 30 s of 40,000 writes a second | 3.2 to 3.6 s, or 17 s of a core |
| `restore` of one node † | 2 GB | 30 s |
| `restore-tags` † | a city of 100,000 keys of 1 KB, half of them lost | 12 s to list, 21 s with `--apply` |

**†** One run, with values that do not compress. The node, SeaweedFS and the command shared three cores of a busy AMD EPYC (Zen 3).
**‡** Three runs of `bench/history.sh` on 32 such cores, with the files in memory.

**Nothing larger has been measured.** By these figures a rewind needs about 15 s of a core for each GB, and 15 µs for each write since the
copies. For 2 TB and half a day of 40,000 writes a second, that would be about half an hour on 32 cores, if the storage keeps up.

In the runs marked ‡, under 190,000 requests a second, the history was at most 2.0 s old, and grew by 10 MiB a second. The follower took 0.3 of a core.
It shared the nodes' machine, and the worst write p99 was 40 to 42 ms. Without it that was 29, 30 and 145 ms.

## Tests

- `TestHistoriesRewindAmongFaults` follows a simulated cluster through all the faults, with moves and crashes of the follower. It uses the
  product's recorder and rewind, and real files. It checks both sides of the promise against the clients' times, and that transfers are whole.
  In 200 cases, all 800 rewinds gave a backup, and none was wrong. Fifteen were uncertain by over a second. Before the judge, 796 gave one, and five were so uncertain.
- `TestEveryListedTimeRewindsToTheRecordAndNoOtherDoes` adds groups that come and go, accepted losses, believed jumps and steps back, with the follower there or away.
  Each end of what `verify` lists must rewind to the clients' record, and the millisecond beyond it must be refused. An ordinary event must cost no time.
  It fails 20 of 48 cases on 0.5.0. On the first fix it found two more flaws, both after a corrected jump. Now 320 cases pass, with 2,055 rewinds and 1,593 refusals.
- `TestARewindHoldsNoHalfOfACommandWhateverTheClocks` gives each group wrong clocks of its own. At first the clocks only jumped, and the
  test missed the removal of the rule in eight cases of nine: a jump only widens a group's bounds.
- The drills in `test/operations` run on real processes, and `history.rules` has the mutants.
- A second model, as tester, made 100 rewinds among kills, moves, wipes and an upgrade, and damaged 75 files. It found the two bugs above. Reading the code found [H852](bugs/H852-another-clusters-log-joins-a-history.md).

## Open

- It has not run at 2 TB, on 600 nodes, against Amazon's own service, or with a lossy link to the follower.
- While one group is down no later moment can be had, even for the others. A rewind across hours of that keeps all their causes in memory.
- `restore-tags` is not atomic for a city, and keeps the names of its keys in memory.
- The follower does not notice a file that is damaged after it was saved.
- A leader holds the log for one follower. With two histories, the one that is away loses its hold.
- There is no warm standby, and no feed of changes.
