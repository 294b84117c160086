# The promises of 0.5.0, checked from outside

2027-01-10. A language model that wrote none of the product ran real processes on one busy machine: for an hour on six cores while main moved from `ed4e8054` to `dc495250`, and then on the frozen main.
No person reviewed it. [The manual](../docs/promises.md) has the result, and [the schedules and scripts](spikes/outside-test) are kept. The model read the history's code to choose its faults.

## The method

The load and its checks are those of `test/promises`, at 800 or 1,500 operations a second in place of 400, with commands across slots, collections, scripts and messages. A patch adds these:

| Schedules | What happens | What else is judged |
| --- | --- | --- |
| `power-` | Each node has an ext4 file system, which is shut down without a flush. One to five lose power, often when only three hold the last writes, and again as they recover. | |
| Those with a history | The follower is killed, paused, and loses its own power. | Each rewind is restored. Its ledgers must be prefixes of the final ones, with every write from before the time and none from after the uncertainty. The bank must add up, the last rewind must equal the cluster key for key, and the age that nodes report must be true. |
| `s3-` | A fifth of the requests to SeaweedFS are refused, delayed, hung, cut short or left unanswered. | The same |
| `dispute-` | Two or three nodes run a program with a wrong `DECR`. Nodes fail during the dispute and during `keep`. | The right value is kept. |
| `city-` | Two cities that share their slots with the load are spoilt and put back, over and over. The command is killed too. | Every key is as in the backup. |
| `shared-` | A limited user aims about 100 forms of command at others' keys: plain, under `ONCE`, in transactions and scripts, and across slots. It also scans and subscribes. A capped user floods. | No reply, message or key of its own holds a secret or a hidden name. The others' keys are unchanged. |
| `waves-` | Whatever `upgrade --started-before` names loses its power at once, while another node is paused, cut off, rebooted or emptied. | No wave has two members of a group, every group commits meanwhile, and all nodes have restarted at the end. |

As a control, rewinds were judged as if they were 100 ms later, and the check failed. The checks of leaks, cities and waves were shown no planted bug.
The [independent check](frozen-promises.md) ran from a copy with one change: it accepts `EXECABORT` for a watched transaction, as the manual now does.

## What broke

All were found before the release, and each fix was tried again.

| Finding | State |
| --- | --- |
| After clocks that had booted ahead were corrected, a rewind lacked 251 of 371 acknowledged writes, and said that it held them all. | [H910](bugs/H910-rewind-follows-a-date-that-is-ahead.md), fixed. A time within two seconds of the correction can still lack some, as the manual now says. |
| A jump beyond the retention made the follower delete its history. | [H911](bugs/H911-a-jump-prunes-the-history.md), fixed |
| After an accepted loss the follower joined two different logs. `verify` passed, and no later time could be had. | [H914](bugs/H914-a-history-joins-two-logs-of-one-term.md), fixed |
| H910's fix let a step back of all clocks hide the history before it. | [H917](bugs/H917-a-step-back-hides-a-history.md), fixed |
| A limited user who knew another's request ID got the reply of that user's script. | [A913](bugs/A913-a-script-is-replayed-by-another-user.md), fixed |
| `KEYS`, `RANDOMKEY` and `WATCH` escaped a user's rate. | [A912](bugs/A912-commands-escape-the-rate.md), fixed |
| A rewind into its own history keeps the follower from starting again. | [H915](bugs/H915-a-rewind-into-its-history.md), open |
| Twice a TTL ended over 2 s late, which the manual allows and the check does not. | [T916](bugs/T916-expiry-check-forgets-a-moves-pause.md), open |

Of these the random schedules found only the last. The rest were guessed from the manual or the code, and staged. Three schedules with wrong clocks first held only because the product knew
that the machine had not really rebooted. The script that found H910 removes that evidence.

## Before the freeze

| Seeds | Runs | Result |
| --- | --- | --- |
| 1 to 4, 6 to 9, 11, 12 | 50 of the new schedules, with 3.4 million answers, 299 restored rewinds, 77 waves and 34,000 attempts by the limited user | No write was lost or doubled, no answer was wrong, and nothing leaked. One failed for T916. Three failed for the tester's mistakes, below. |
| 10 | Nine of `test/promises`, on `a96cdeb4` | Eight held, and one failed for T916. |
| 70001 to 70003 | 36 of the independent check | 32 held. Two failed for the `EXECABORT`, and held once that was allowed. In two a TTL ended 1.1 and 1.2 s late after an outage. The list of 0.4.0 allows 1 s, so **that promise is weaker in 0.5.0,** where a TTL stands still while its group does. |

The tester's mistakes were these. It wanted a rewind through a faulty program's writes, which is refused by design. It named a key like those of another check. It counted a capped user's refusals as failures.
And it took `XREADGROUP` for a write, which Valkey 9.1 also allows to a user who may only read.

These scripts held too:

| Script | What it tried |
| --- | --- |
| `long.py` | Two histories of over 1,200 segments, one in a bucket, were pruned across a directory's end. All 53 rewinds were right. |
| `storage.py` | A history went through an upgrade from 0.4.0, a rollback, `finalize` and a full disk. Backups and rewinds outlasted a power cut at their end. |
| `lost.py` | A lost group came back from a rewind, while the follower went on. |
| `city.py` | Keys differed only in a TTL, a field's TTL or a consumer group. Users had rules or a rate. Four rewinds raced for one prefix, and one won. |
| `tls.py` | A certificate changed under load with no failed request. Rights were taken from blocked clients, subscribers and open transactions. |
| `waves.py` | `--started-before` refused future and malformed times and nodes of 0.4.0, and named no partner of a dead node. |

## Seen, and not judged

- Follower restarts together with node restarts left holes of up to 45 s, as the manual warns. Each was refused, and none gave wrong data.
- Through a faulty program's writes, `verify` says that times can be had which a sound program's `rewind` refuses.
- Twice, among faults, `restore-tags` said that keys had changed again, though no client wrote to them. A second run finished. The two keys that were then read had TTLs and the right values, so their deadlines probably differed.
- `restore-tags` leaves a small hash alone if only the order of its fields differs.
- A transaction of 100 commands could not run at a `rate` of 20. A capped user's new connection was closed after 2 s, nine times, on a node with lossy links.

## After the freeze

The repeat ran on `b1067ec2` for 18 minutes, in three lanes on eight cores. The whole gate had the same machine, whose load average was 50 to 90 at first. No limit on time was missed.

| Seed | Schedules | Result |
| --- | --- | --- |
| 70101 | `power-history`, `-moves` and `-backups`, `s3-random`, `history-choked` and `-regroup`, both `dispute-`, both `city-`, `waves-faults` and `-spread` | All held. |
| 70102 | All eight `shared-` | Seven held. In `shared-random`, `latest` was twice refused in a hole: [H920](bugs/H920-latest-is-refused-in-a-hole.md), which was fixed before the release. Its answers, rewinds and rights held. |
| 70103 | `graphs-many-relay`, `spans-outsiders`, `-moves`, `-upgrade` and `-stranded`, `majority-many-direct`, `random-many-relay`, `narrow-one-relay`, `choked-many-relay`, `disks-many-relay`, `healing-many-relay`, `repeats-few-relay`, `leases-many-direct`, `failover-many-direct`, `late-single-direct`, `features-random` and `-outages`, `contract` | All held. |
| 70104 | The independent `stampede-many`, `crowded-one`, `random-power`, `flaky-fleet`, `collision-many`, `users`, `keys-few-relay`, `sick-disks` and `forgery-few` | All held. They judge 34 of its 80 promises. |

`acl.py`, `once.py`, `tls.py`, `clocks.py`, `setback.py` and `rollback.py` ran again, and showed none of the fixed bugs. A time in the last second before all clocks were set back gives a later state, with an uncertainty that says so.
`shared-capped` judges no refusal and no limit on time, since its load is far over its user's rate. Killed runs of `restore-tags` left two keys that begin with `holdfast-import:`, as the manual warns.
