# Checking the promises of level 4

2027-01-08. The checker was a model that wrote none of Holdfast's code. [docs/promises.md](../docs/promises.md) has the promises and the last result.

## The problem

`test/promises` recorded only strings and hashes. Earlier outside tests covered level 4, but with scripts that are not in the repository, and mostly one feature at a time.
While slots moved, no request was judged by promises 4 and 5, since nobody outside knows which group has a slot at a given moment.

## Choices

| Question | Chosen | Not built |
| --- | --- | --- |
| Which group does a request belong to during a move? | It does not matter, if the promise binds for every group. On five nodes that is nearly as often as before. | Polling each group's slots would trust the program, and be blind at the handover. |
| How are collections, scripts and pops judged? | One model of five keys in a slot, searched for a linearization. Four clients make 100 operations, and each stops at its first write in doubt. | A replay on Redis needs the order of writes, which a blocking pop cannot put in a ledger. |
| What is a blocking command that timed out? | A read that found nothing at some moment of its wait | |
| And the commands that have no model? | In the mixtures, one client owns a slot. Each transaction takes a digest before and after two random writes, and the digests must chain. | |
| Power cuts? | They need root, so they are in [a spike](spikes/promise-mixtures/mixtures_test.go.txt) that CI does not run. | |

The eight new schedules take 310 s in all, and about 360 s with the race detector. The gate runs one, of 37 s.

## Planted defects

[plant.py](spikes/promise-mixtures/plant.py) builds each.

| Defect | Schedule | Caught by |
| --- | --- | --- |
| Request IDs do not move with their slot | `features-repeats` | `at-most-once` 156 times, `same-reply`, `one-write-an-id`, `depots-linearizable` |
| Deletions during a move are not sent | `features-healing` | `depots-linearizable` 21, `linearizable` 13 |
| Both groups of a move publish | `features-random` | `message-at-most-once` 16, `message-order` 13 |
| A batch of messages is reversed | `features-regroup` | `message-order` 915 |
| A message is refused and published | `features-regroup` | `message-was-published` 48 |
| A restore drops large values | `features-regroup` | `backup-is-whole` 474 |
| A follower does not wait for writes to a read's keys | `features-followers` | `ledger-order` 11 |
| A script that fails keeps its writes (**missed at first**) | `features-outages` | `depots-linearizable` 35 |
| A request that meets a handover is refused (**missed at first**) | `moves-majority` | `majority-commits` 8 |
| A leader asks nobody before a read (**missed at first**) | `moves-stranded` | `no-read-after-a-cut` 12 |
| A follower asks nobody (**missed three times**) | `features-followers` | `no-read-after-a-cut` 41 |
| The log is not synced | A mixture | `no-lost-write`, the chain of digests, and three more |
| Records do not move with their slot | A mixture | The cold keys, the scans, `DBSIZE`, the chain of digests, and eight more |

No defect was planted for the mixtures' checks of long waits, late notices and the arrival of messages.

## Wrong guesses

- **A cut-off leader that serves reads will be caught by a stale one.** It resigns before a successor can write, and the old check allowed it a whole lease. The documents promise more: no read that begins after the cut. That had no check.
- **100 ms of slack in that check is harmless.** A follower stops serving after about 80 ms by itself. The record now notes when the proxy has the new links, and there is no slack.
- **Requests meet a handover on perfect links.** In 36 moves none that promise 5 covered did. With 20 ms of delay, eleven did in ten moves.
- **A failing script tests the undoing of its writes.** That code matters only inside a transaction.
- **Four cores can hold two clusters and a third with the race detector.** See the run on `333e5c9` below.

## Runs

No run lost a write or gave a wrong answer.

| Commit | Seed | What | Result |
| --- | --- | --- | --- |
| `9e82811` | 1 | The eight new schedules | The operator's commands failed: [P31](bugs/P31-seed-taken-for-an-address.md). After its fix all held, with the race detector too |
| `9e82811` | 1 | 26 schedules, old and new | 25 held. `moves-stranded` found [P30](bugs/P30-empty-pop-in-a-failover.md) |
| `9e82811` | 2221 | Two mixtures | Undecided: their backups outlasted the limit, so the final reads were not made. The mixtures now wait for the backup after the load |
| `9e82811` | 2235 | Eight mixtures | Held |
| Just after `ecdc664` | 2245, 2246 | One mixture, one after an upgrade, and the late notice | Held |
| `333e5c9` | 2301 | The crowd | Held, over 420,000 answers |
| `333e5c9` | 1 | Ten schedules, beside four of `9e82811` with the race detector, on four cores | Three missed limits on time, as below |
| `46d316c` | 230417 | 26 schedules of the independent check | Held |
| `46d316c` | 2321 | Messages through seven moves, at 30% loss | All 7,400 arrived. The schedule failed by its own mistake: its links did not count as connected, so promise 5 had nothing to judge |

In the run of fourteen, `features-random` and `moves-stranded` had answers of up to 3.11 s, and `moves-majority` shed one pop. In the 1.5 s around each miss, the node had waited 0.5 to 1.4 s for a processor ([P8](bugs/P8-starved-node-answers-late.md)).
As a control, those three ran alone on the same cores with the race detector, and held.

### The last check

It ran on `6a80578` with seed 967069232. Of the independent check it ran `power-few`, `sick-disks`, `full-disks`, `daily-fleet-relay`, `rolling-many`, `forgery-few`, `users` and `surface`. Nothing was run twice.

`graphs-many-relay` reported seven refused writes as `STARVED`, for a stall of 55 ms. **That should be read as a breach of promise 5,** since no stall near them reached 100 ms, and the record points elsewhere.
Nodes 0, 1 and 2 had been connected for ten seconds. Node 4 led group 4 throughout. The links to it lost 80% from node 2 and 30% from node 1, and took 20 to 250 ms from node 0, which did not hear it.
For over a second, node 2 answered that group's reads and writes with `TRYAGAIN overloaded`. No line was narrow. That is how [L2](bugs/L2-gray-leader-sheds-and-stays.md) is described, but it was not staged in the simulator, nor tried on `3f89889`.

## Seen, and no broken promise

- **A backup crawls on a machine whose processors are all busy.** On perfect links it stayed near its floor of 128 KiB/s for 90 s. Probably waits for a processor look like a queue to [its pacer](backup-pacing.md). That was not traced.
- **A starved node refused a write after 89 ms,** with "no answer from the group's leader". It was sent just as a read of the same slot had run out of time at that node, probably on the same connection. A late batch keeps its slot, and the write seems to have shared its refusal. It was not applied.

## Later checks

These are of level 5, and were made by model testers that wrote none of the fixes. [The manual](../docs/promises.md#the-last-check) has the last one, and [another page](promises-under-cold-data.md) has runs with cold data.

### On `36445445` and `9a19a4de`, and its alarms

The independent check made 32 runs of 23 schedules (seeds 41001 to 41004). Thirty held, and the other two held when they had the cores to themselves. Thirteen further runs (41201 to 41213) recorded a million requests.
No write was lost or doubled, and one history was undecided. The next tester followed up four alarms:

| Seed | Alarm | Verdict | Evidence |
| --- | --- | --- | --- |
| 41204 | Two nulls at a deaf node, in a starved upgrade | [X20](bugs/X20-null-at-a-cut-off-node.md) of `9e828116`, by inference | The run's status shows that this node never ran the new code. It was not rerun. |
| 41205 | A leader resigned under 30% loss | Probably the harness; not proved | It lost all four peers at once, and they went on hearing it. One goroutine of the proxy carries all that goes to a node, and holding that for 450 ms gives the same logs. A stall of the node's own reader ([X41](bugs/X41-leaders-flap-on-saturated-cores.md)) would too. Four minutes of that loss did not repeat it. |
| 41208 | Eleven `TRYAGAIN overloaded` | The load saturates two cores. The first guess, [X47](bugs/X47-moves-on-lossy-links.md), was wrong. | Nine came with no link fault. The same loads give the same refusals with no fault (52019), and with no move either (52022, cores 99% busy). |
| 41211 | `$` was refused while other slots moved | Most likely documented behaviour | `adopt` dates unknown additions for the whole group, so taking over any slot can refuse a late `$` on every stream. At a node 170 ms away, 33 of 83 reads of a quiet stream were refused, and none of 77 with no moves. The run's events were gone, so the moment was not matched. A date for each slot would spare those reads. |

Two scripts that got `UNKNOWN` at old nodes before `finalize` remain untraced.

### On `c5f86dd4`

It had two cores, mostly for two clusters at a time. There were 39 recorded runs with 1.24 million requests (52001 to 52041), and 15 schedules of the independent check (52030, 52040), which all held.
They covered changing delays under large writes, groups of three voters, sick disks, up to 120 groups, and up to 300 clients that retry under one ID. Upgrades, clocks, backups, imports and libraries were not judged, and the checkers' planted tests were not run.
No write was lost or doubled, and every checked history was linearizable. One run could not be read to the end.

| What broke | Why |
| --- | --- |
| `vouch --accept-loss` never ended the wait of a group cut to three or two voters. | New, and fixed in `cc0321b2` |
| The first write of 1 MB on steady links of 200 ms ended as `UNKNOWN`. | New: [K500](bugs/K500-large-write-on-slow-links.md) |
| Large writes failed while the delay climbed (52003, 52007, 52008, 52031, 52033). | [L401](bugs/L401-a-rise-in-delay-shuts-the-window.md), with a milder trigger than was listed |
| A connected majority refused requests (52019, 52022). | Shedding on saturated cores, which is allowed |

Two alarms were the harness's. In 52027 its operator raced a group down to two voters, and one was then rolled back, so the group rightly waited. In 52036 it counted a restarted node as dead.

### Notes on the last check, of `fe4813df`

The recording checker plants a fault in some of its real histories. It caught all 23 lost writes, and 21 of 23 refused writes that took effect. The other two were not looked into.

The socket.io server that exits uses the sharded adapter, and its node gets SIGTERM. With a browser leaving every 10 ms, it exited in 1 run of 10. With one every millisecond it exited in 2 of 3, as it did on `9e828116`.
By reading, `Gateway.Shutdown` stops reading while a `SUNSUBSCRIBE` is on its way, node-redis rejects that command, and the adapter ignores the promise. No fix was tried, and no test in the repository shows it.
