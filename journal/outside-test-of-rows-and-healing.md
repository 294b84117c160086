# An outside test of rows, joining and healing

A model that wrote none of the code tried to break what is new since `fb9de24`, on real processes. It found **one loss of data**, [U5](bugs/U5-hdel-of-an-expired-field.md), which is fixed, and five smaller faults, of which two are open.
It saw no other lost write, no stale read, no write that ran twice, no crash and no dispute.

Each cluster shared two cores with its clients, and often with another cluster. So the loads were from a hundred to a few thousand commands a second, and no time here is a benchmark. The commits moved during the test, and each run names its own.

## The promises

| | Promise | Source | Result |
| --- | --- | --- | --- |
| 1 | An acknowledged write outlasts kills of one, most or all nodes, also with far more data than cache | guarantees 1 | held |
| 2 | Reads and writes are linearizable, with work done in place, polls of a majority, and notices of death | guarantees 2 | held |
| 3 | A repeat under `ONCE` gets the first reply, also after restarts and rebuilds | guarantees 3 | held |
| 4 | What was deleted, flushed or expired stays gone, and nothing expires early | guarantees, "Expiry" | held |
| 5 | A hash whose fields have lives behaves as in Redis | commands | U5, U9 |
| 6 | A wiped node rebuilds with no operator | guarantees 6; runbook | U10 |
| 7 | A backup restores whole, and all copies agree | runbook | held, but for U8 |
| 8 | On full disks nothing is lost, deletions go on, and the space comes back | guarantees, "Disks" | held |
| 9 | A node joins by a seed. A wrong key, a live name or a taken address is refused, and a forgotten node stops | runbook | held |
| 10 | A spare takes a dead voter's place, unless there is a hold | healing | U7 |
| 11 | After a power cut, one dead machine stops only its own groups, and `doctor` says what to do | runbook | held, but for U6 |
| 12 | `vouch` ends the wait, and never counts a disk that is empty or known to be old | runbook | held |
| 13 | `replace` works with two of five dead | runbook | held |
| 14 | A cluster rolls from `3f89889` and back under load, and `finalize` founds a catalog | upgrades | held |
| 15 | A watcher is replaced if it is killed, ends with its node, and deposes no live leader | runbook | held |
| 16 | A sick node redirects and yields, unless most of its zone is sick | runbook | held |
| 17 | A hedged write runs once, and one that failed without `ErrUnknown` was not applied | clients | held |
| 18 | `ONCE XREADGROUP BLOCK` gives each entry to one consumer, through failovers | consumer-groups | held |
| 19 | A script's message comes at most once, and only if its write committed | messages | held |

## How the record was checked

The *ledger* is the checker of [the last outside test](outside-test-of-level-4.md), with many writers to each key.

The *mirror* is new, and is for volume. Each client owns its hash tags, and a third of its commands go to eight of them. It sends pipelines of writes under `ONCE` and of reads, repeats each until it is settled,
and then sends the same to `redis-server`. Every reply must match. Old IDs are sent again at random. At the end every key is scanned and read back. Since each key has one client, it cannot show a wrong order between clients.

## What was run

| Checker | Faults | Nodes | Commit | Seed | Replies compared |
| --- | --- | --- | --- | --- | --- |
| Mirror | Kills of up to all, wipes, pauses and stops, with 8 MiB of cache. Found U5 | 3 | `953556a` | 1 | 244,704 |
| Mirror | None; none, on hashes alone, which showed U5 again | 1 | `824054e` | 2; 3 | 219,108; 138,997 |
| Mirror | As the first, and reboots of all, with 126 and 159 MB of data | 5 | `29d45be`; `a522531` | 4; 7 | 144,388; 151,857 |
| Mirror | Kills, a wipe and `FLUSHALL`, under the race detector | 3 | `007c74e` | 5 | 57,844 |
| Mirror | Kills, stops and comparisons, with 717 MB of data and 16 MiB of cache | 1 | `52314b6` | 6 | 382,637 |
| Mirror | A kill, with 512 groups | 1 | `a522531` | 81 | 71,142 |
| Mirror | Joins, a hold, healing, power cuts, `vouch`, `forget`, and `replace` with two dead. Found U6 | 5 to 9 | `824054e` | 11 | 11,231 |
| Mirror | Absences of about `replace_after`, while spares or all others are killed. Found U7 | 5 to 10 | `f42c72f`; `aeaa434` | 41; 42 | 60,842; 86,279 |
| Mirror | A roll from `3f89889` after three founders were replaced; a roll there, back and on. A kill as `finalize` began | 5 | `29d45be` | 21; 22 | 16,799; 27,286 |
| Mirror | Fifteen odd or rival joins, a paused node's name taken, a damaged `CLUSTER` file, signals to the watcher | 3 | `f42c72f` | 31 | 5,767 |
| Ledger | All of the lab's; delays, cuts, pauses and kills | 7; 5 | `007c74e` | 61; 62 | 26,869; 10,220 |
| Ledger | Torn writes, old, full and stalled disks, kills and cuts, with `--lease-reads`; all of the lab's, with reads of 2 ms and 1 MiB of cache | 5 | `bcfb09c` | 63; 64 | 16,312; 21,349 |
| Ledger | A roll there, back and on, among kills and wipes. A kill within `finalize`. A backup under load, restored | 5 | `bcfb09c` | 23 | 40,204 |
| Mirror | Six cuts, each of three times `replace_after`. Only a mute node and one that was cut off alone were replaced | 8 | `bcfb09c` | 91 | 15,481 |
| Mirror | Kills of one or three, wipes, pauses and `FLUSHALL`, after the fixes | 5 | `d1623d5` | 8 | 152,124 |

Sizes of data are those in `redis-server`. Seeds 1 to 8 ended with a backup and a kill of all nodes, and read everything back from both the cluster and a restored one. Outside the lab, a reboot or power cut is a kill and the loss of the seals, so it tears no write.

| Other checks | Commit | Size |
| --- | --- | --- |
| Consumer groups with odd arguments and long names, beside Redis | `29d45be` | 8,956 commands, seed 1 |
| Fields with lives beside a model, across kills, after U5's fix | `52314b6` | 31,887 commands, seed 71 |
| Hedged `INCR`s, blocked consumers, scripts that publish, and fields' lives, through 18 kills and pauses | `f42c72f` | 10,383 writes, 1,569 entries, 2,983 messages, 104 lives; seed 51 |
| Power cuts, with and without a dead machine | `f42c72f` | 1, 3, 6 and 15 nodes; 1, 3 and 5 replicas |
| `vouch --yes` where it would lose a write: beside one or two wiped disks, an old one, and a second `init`. It refused each | `007c74e`, `aeaa434` | 4 cases |
| Three full disks, with three kills of all nodes | `52314b6` | 13,016 values of 20 KB |
| Notices after a change of key, and after the program's file was replaced; a new cluster beside a node of the old one | `52314b6` | once each |
| One and then two starved nodes of a zone's three, under redis-py's cluster client. No request failed | `a522531` | 2,949 writes and reads |

## Finds

None can show on `3f89889`.

| | What happens | State |
| --- | --- | --- |
| [U5](bugs/U5-hdel-of-an-expired-field.md) | `HDEL` of a long field that had expired destroyed its hash, on every replica. | Fixed. Checked at `52314b6`. |
| [U6](bugs/U6-advice-beside-dead-nodes.md) | `doctor` said nothing of dead nodes that are in no group, though two of them stop every group after a power cut. | It now names them. Checked at `aeaa434`. The groups still wait. |
| [U7](bugs/U7-catalog-uses-up-a-spare.md) | A spare that had taken only a seat in the catalog was a spare no more. | Fixed. Seed 42 showed the fix, and also its cost: a dead node stayed in the catalog, so `forget` refused it. |
| [U8](bugs/U8-cluster-founded-on-forgotten-nodes.md) | `restore` founded groups on forgotten nodes. | Fixed. Checked at `aeaa434`. |
| [U9](bugs/U9-expired-fields-count-as-work.md) | `HGETALL` of one live field among 150,000 expired ones is too much work. | Open. |
| [U10](bugs/U10-wiped-founder-needs-a-seed.md) | A wiped founder does not rebuild without `--seed`, if its peers have all joined, or a node was appended to the file after a join. | Open. |

Trifles, left as they are: a join with a mistyped zone, or with the other family of addresses, is accepted. `XREADGROUP` from the greatest ID gives nothing, where Redis gave an entry.
A founder that is rebuilding may log an error about a joined peer's position, and then recover.

## Not explained

Under the ledger's load, which is full of scripts and leaves the two cores no slack, a killed node is slow to be ready. At `fb9de24` four restarts took 4.2 to 7.2 s.
At `bcfb09c` six took 5.2 to 8.3 s, and **one took 32.9 s**, with 16 s of processor time. Beside a second cluster, some took 14 s.
A profile of an ordinary one shows mostly the applying of entries. The long one did not come again, so it is not known whether it is starvation alone. Under the mirror's load, restarts took 1 to 3 s.

## Wrong guesses

- U5 first showed seconds after wipes, with a small cache, so it looked like a fault of the rows. A run with no faults showed it too. Three searches over the sizes of fields found nothing.
  The history of each key did: in both that were traced, an `HDEL` that answered 0 came just before the error.
- Under the race detector, nodes once took 26 s to be ready during a `compare`. That run had idle priority on an overloaded machine. On cores of their own, no `compare` cost over 0.2 s.
- A watcher that was killed a second time seemed not to return. It took two seconds.

## Not tried

- Slow disks with much data. In the large runs the system's cache held it all, and the run with slow reads had 8 MB.
- Healing across lossy links, hosts and racks, and the default `replace_after`.
- A run longer than the default `id_retention`. A kill that is known to fall within the catalog's founding.
- TLS, users' rights, several machines, systemd, heavy load, and client libraries other than redis-py and the Go client.
- The older promise check, of 85 schedules, which needs six cores.
