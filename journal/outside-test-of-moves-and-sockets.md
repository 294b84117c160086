# Moves, groups, follower reads and the poller, tested from outside

2027-01-08. The tester was a model that wrote none of this code. It ran real processes on two shared cores for an hour, on builds from `a3b4d64` to `f38be16`.

**No run lost an acknowledged write or gave a stale read, unless an operator had accepted a loss.** Ten other faults were found. Each now has a fix, though overload still misses its figure.

## How it was checked

- Writes append their IDs to a ledger in their slot. The record is replayed on `redis-server` in the ledger's order. Every reply and the final data must match, and each read must match a state within its own time.
- Other clients hold locks and long watches, follow streams, pop queues, subscribe, scan, resend old IDs, and read keys and fields around their deadlines.
- One client at each node reads 32 counters as fast as 4,000 times a second. No read may be behind one that had ended.
- Operators meanwhile move, abort, add, remove and rebalance at random, mostly two at once. A quarter of their commands get a second at most before they are killed.

Planted records were caught: a lost, a repeated and a misplaced write, a stale read, a missed write of one's own, a missed key of a scan, a missed change of a watch, an early expiry of a field,
an ID that ran twice, a short counter and another client's reply. None was planted for queues, messages, locks, backups or keys that return.

## Promises and results

| Promise | Run | Result |
| --- | --- | --- |
| Moves and changes of groups keep answers linearizable, with IDs, lives, watches, blocked readers and pipelines' order, whatever dies | Eleven runs of 40 to 120 s on 3 to 7 nodes, nine of them with faults: kills, pauses, cuts, 30% loss, empty and old disks. One had lease reads, one the lab's disks and clocks, and one the race detector | Held, over about 110,000 writes. Finds 2, 7 and 10 |
| Followers' reads are linearizable, and no expired key returns | 8 million fast reads in those runs and the upgrade, of which followers served at least 500,000 | Held |
| Collections move whole | Five of 60,000 members, with a consumer group, changed beside Redis during 16 moves, with aborts. In eight, leaders were killed or wiped | Held |
| Lives move | Lives ended or lifted during a move, and between a move and its return | Held, and `DBSIZE` came to 0 |
| A move gives no error, and a pause of 100 ms at most | go-redis, ioredis and redis-py, plain and in cluster mode, through the runbook's new procedures | No error. ioredis's cluster subscriber saw one gap, which was not traced. In two other calm runs the slowest requests took 44 and 87 ms, and in a third 140 ms |
| The same at 30% loss, with no needless election | 60 s, beside another cluster on the same cores | No election, but 3 `TRYAGAIN` |
| Subscribers follow a move | 5,228 messages to six nodes over eight moves | None lost |
| `SCAN`, `KEYS`, `DBSIZE` and `FLUSHALL` cover each slot once | 246 flushes among moves; every other slot moved, which makes 16,384 runs | Held. `SCAN` then needs 16,384 calls |
| A backup holds each slot once, and restores into any number of groups | Twelve backups among moves and removals, half of them killed and resumed; ten restored into 1 to 7 groups | Held. Two could not resume, before the fix of [O50](bugs/O50-backup-after-a-removed-group.md) |
| Full disks lose nothing | A move out of a full group, and into one that is too small | Held. Find 3 |
| A group is founded once, and a removed one stays so | Founders killed or wiped; a zone down; all members of a removed group on old disks; added groups healed, rebooted and vouched for | Held. Find 1 |
| The last resorts work | `vouch --accept-loss` across a move; `restore-groups`, also from a backup of `3f89889` | Finds 4, 6 and 8 |
| `MOVED` never loops | Two hot groups, with moves between them | Find 9 |
| Each reply reaches its own client, whole | About 4,400 connections that send byte by byte, read slowly, half close or vanish, with pipelines of 3,000 and values of 1 MiB. Also with TLS, and the race detector | Held |
| Nothing leaks | Three rounds of 9,000 idle, blocked and greedy connections | Descriptors and heap came back |
| Overload keeps 80% of the goodput, and the leaders | 3,000 clients that wait 3.5 s and retry at once | **Missed:** about 75% with scripts and 65% with pipelines of 64, where `3f89889` kept 10%. One run each, with the generator on the same cores. No counter was wrong. A leader changed once, before the gates landed. Find 5 |
| Rights guard `SLOWLOG`, `CLIENT LIST` and hot keys, and users' text stays text | Six users, and a key with control bytes | Held |
| A rolling upgrade from `3f89889`, and back | There, back, there and `finalize`, under the checked load | Held. The new commands refuse until then |

## Finds

| | What happened | Afterwards |
| --- | --- | --- |
| 1 | With a cluster file, slots whose first group had been removed could never move again | [O51](bugs/O51-commands-miss-moved-slots.md); the fix was confirmed |
| 2 | Blocking commands timed out up to 22 ms early | [A33](bugs/A33-blocking-command-times-out-early.md); not seen in seven later runs |
| 3 | A move filled its target's disks, whose own clients got `OOM` for 74 s | [M31](bugs/M31-a-move-fills-its-targets-disks.md); confirmed |
| 4 | After an accepted loss, slots had no owner or two, and later writes became unreachable | [M32](bugs/M32-a-group-forgets-a-move.md); confirmed |
| 5 | A crowd of scripts got a third of the goodput, and none for seconds | [P20](bugs/P20-a-crowd-of-scripts-stops-a-group.md); confirmed |
| 6 | An interrupted `restore-groups` refused to run again | [U17](bugs/U17-interrupted-restore-of-groups.md); a run that was killed four times then finished |
| 7 | A move to a group that had just been removed stayed open | [U18](bugs/U18-move-to-a-removed-group.md); not staged again |
| 8 | After an interrupted `restore-groups`, `doctor` was silent, and `mend-slots` shut the backup out | [U19](bugs/U19-mend-shuts-a-backup-out.md); confirmed |
| 9 | `MOVED` looped for 1.5 s after a move | [U20](bugs/U20-moved-loops-after-a-move.md); confirmed |
| 10 | The operator's commands had a data race when a node answered late | [U21](bugs/U21-late-answer-races-discovery.md); not staged again |

Random faults found only the three mildest. The others came from putting two procedures, or a procedure and a limit, together.

## Wrong guesses

- **A fast pipeline makes a follower busy.** One slot's commands travel as one request, so followers served none of the first 300,000 reads. Read many slots, and check `holdfast_follower_reads_total`.
- **Pausing a node shows the early timeout.** It never did. Only a busy node showed it.

## Not tested

Speed, including the 50 MB/s of a move; narrow lines; more than nine nodes; macOS; `mend-slots` or `restore-groups` with a move that is released and not adopted.
Only a few disks were really put back in the random runs. With clients that give up after 500 ms, goodput was about a third at `1737e4c`, and was not measured again.
