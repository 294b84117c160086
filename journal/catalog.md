# Who must be asked before an old list of voters counts

A group whose voters have mostly rebooted cannot trust its list of voters, since the list is on the doubted disks. So it asks others whether there is a newer one. That is the *census*.
`3f89889` asks every node. It is safe, and among 600 machines it never ends: after a power cut in which one stayed dead, none of 120 groups had a leader ([M1](bugs/M1-one-dead-machine-stops-every-group.md)).

This page gives the rules that need no catalog, then the *catalog*, and what building it changed. The figures are for five replicas, of which two may be lost.

The census that lacks one answer was a switch for a while, and is now the default. [M1](bugs/M1-one-dead-machine-stops-every-group.md) has both decisions.

## The invariant

**Every quorum includes a voter that remembers each committed entry, changes of members included, or else hears from a node that remembers a newer list.**
The present voters may lose two disks at a time. Former members may be rolled back, emptied or given to `init` freely.

## What is built

| Rule | Level | Code | What it gains by itself |
| --- | --- | --- | --- |
| 1. "All the voters" includes one whose promotion is only in the log. | any | `replica/pending.go` | With rule 2, one replacement needs no census ([K9](bugs/K9-former-member-rolled-back.md)). |
| 2. A voter is removed only if four of the six stay and hold the list. | any | `replica.checkEnoughStay` | Two nodes remember any change. |
| 3. A list of three or fewer is never unanimous. | any | `guard.tooShort` | A regrown group needs no census. |
| 4. The census for a full list may lack one node. | 4 | `guard.censusSuffices` | One dead machine stops no other group, at a power cut or a birth. |
| 5. A group shrinks to one voter only if the cluster has no more nodes than `replicas`. | any | `replica.checkEnoughStay` | It keeps rule 4 true. |

Nodes, groups and slots are also behind one `cluster.Directory` now, and links of level 4 name a group by its plain ID (`core/envelope.go`). Core, the slot map and the HTTP port ask the directory.
These still read the cluster file: the node's address book and roster (`node/watch.go`), the founders in `core.Directory.init`, and the operator's commands (`api.NewSurvey`, backup, compare).

**Rule 4 was the surprise.** It was meant as a second condition on a catalog's census in small clusters. But rule 2 leaves four holders, of which at most two are lost, so two nodes
remember. A census that lacks one answer reaches one of them. It needs no catalog, no message and no stored format, and the [model](../test/model/README.md#the-model-of-old-lists) finds it as safe as the census of every node.
It cannot be stretched: `CensusSparesTwo` loses a write. If 1% of machines are down, two or more are down 1% of the time among 15, 12% among 60 and 98% among 600. So large clusters still need the catalog.

Details that matter:

- It waits for level 4, because an older leader does not keep to rule 2. The asker goes by the level of its own data. After a restart it has applied nothing and does not know that, so it gives its state machine an empty piece of work.
- The node must have been silent for two seconds. One that answers with a longer cluster file, or that is refused, is never left out. Safety with current files does not need that, but safety with old files is better for it.
- Rule 5 came from asking when fewer than two remember. The answer is a group of one. Where every node is a voter, that one is in every full list, so it is asked anyway; a short list therefore hears everyone (`ShortListSparesOne`).
- An empty replica still hears every node before it counts. It has no data to tell it the level.

**Where it is weaker than `3f89889`.** Only with old cluster files, in a case that K9 already half covers. Suppose that the files of the five old voters list n6 and lack n7, that both have since joined, and that both are down.
The five then look exactly like a cluster of six with one dead machine. `3f89889` waits for n6, and rule 4 elects a leader. No design can recover the one and wait in the other, [nor keep a group out of that state](one-silent-spare.md).
There is also one gap that no test stages. A node of `3f89889` that missed `finalize` stops when it applies the raise. If it were elected first, it might propose one removal by its own rule in the moment before that.

## The catalog

It is an ordinary group with no slots, with the fixed ID 16,384. It records nodes, addresses and each group's lists of members. It decides nothing about a group: a list in it is a fact that the group has already committed.

**It has seven voters, and five must hold or answer.** In general it is the least number of which any two sets share more voters than a group may lose: (voters + losses + 2) / 2, rounded down.

- A. A leader proposes a voter's removal only once the catalog has committed the present list, and five of its voters have applied that, and would again after a crash.
- B. A census is complete if it satisfies rule 4, **or** if five voters of the catalog have answered. They need no leader and no trust, and answer from their own data.
- C. **An answer does not count if its sender is in the asker's own list,** or if its replica of the catalog is empty, known to be old, or as `init` left it.
- D. The asker goes by the newest list of the catalog's voters that it hears of. The catalog records its own present list, as in rule A, before *every* change of its own, promotions too.
- E. A census begins again whenever the asker meets a new process, as today.
- F. The catalog itself takes a census only at its birth. By rule D, all seven of an old list can agree only if more of them are rolled back than fools rule B anyway.

Rule F was missing from the first draft of this page. By rule C the catalog cannot answer for itself, so two dead machines would have kept it from a leader, and it is what must replace them.

A record outlasts the catalog's changes because its log is a prefix: the five that hold the catalog's own list (rule D) hold every earlier record too. A later record is counted by the list that its holders name.
That step is an argument. The model searches a group's changes and the catalog's apart, and only the spike's simulator test has both.

### How the limit is closed

The first draft asked a majority of a catalog of five. One rolled-back disk then fools it, since two majorities share only one voter. In a small cluster that disk may be one of the group's three, so the catalog added nothing there.

With five of seven, three of the catalog's disks must be rolled back unseen. By rule C none of them can be one of the three that the group's own list needs. So a write is lost only if **six** disks are rolled back unseen at once, three
of them in the catalog. That is beyond what any group is promised to bear. It holds wherever the catalog is placed (`catalog_shares_every_machine`), so placement is a matter of availability alone:

| Voters of the asker that are in the catalog | Dead machines that its census bears |
| --- | --- |
| none | any number, of which two may be the catalog's |
| one | any number, of which one may be the catalog's |
| two | any number, but none of the catalog's; or any one machine |
| three or more | any one machine, by rule 4 |

A small cluster thus falls back on rule 4 by itself, with no threshold of size. Place the catalog on nodes that share no group with each other, as far as the cluster allows, in zones of 3, 2 and 2.
If 1% of machines are down, three of seven are in 0.003% of power cuts, and two of six in 0.15%.

This is still not *exactly* the safety of asking everyone, and nothing short of that can be: `OneMoreCatalogDisk` shows the limit. If even that is too much, use rule B only after rule 4 has waited for some seconds.

### How the birth is closed

The catalog is born as any group is today: all its founders, and a census by rule 4. By rule C an unborn catalog answers for nobody, so the other groups are born either by rule 4 or after it. Founders that were replaced and given to `init` again
are then only rolled back to their first entry, which the model covers (`birth_after_all_were_replaced`, `UnbornCatalogAnswers`).

The price is that a new cluster with two dead machines waits, until an operator vouches for most of the catalog's seven founders. A birth is attended, and a power cut is not.

### Options that lost

| Option | Why |
| --- | --- |
| A majority of a catalog of five | One rolled-back disk fools it (`MajorityRecords`). |
| Keeping the catalog off every group's machines, for safety | It cannot be done in a small cluster, and each later change of members could undo it. Rule C is one line, and needs no placement (`OwnVotersAnswer`). |
| A birth once nine nodes in ten say that they have no cluster | The tenth may be all of a group's present members (`BirthSparesThree`). |
| Registering each founder's directory, so that any three can start a group | It is a second way to be trusted, with IDs and a record of its own, and it gains only the birth of a dead machine's own groups. |
| Recording only before removals, in the catalog's own changes too | Two promotions in a row leave its old list able to answer (`CatalogGrowsUnrecorded`). |
| Answering from the whole log, committed or not | It saves a round of messages in a removal. But it needs a second reader of entries, beside the state machine. |
| A linearizable read of the catalog | After a power cut that needs all its voters, so one dead machine among seven stops every group. |
| A census of the members that the catalog lists | A dead learner stops a group whose voters are all up. |
| Seven fixed nodes that store lists, with no log | Lists are ordered, so they need no consensus. But replacing one of the seven then needs a protocol of its own, which Raft gives for nothing. |
| Leaving out k nodes, and making k + 3 voters stay | Five voters do not have that many. |

## The spike

[spikes/catalog.patch](spikes/catalog.patch) builds rules A to F in about 350 lines, with 140 of tests. It applies to `11a18bb`. A cluster has a catalog if its file said `catalog = true` at `init`.

- Records are ordinary commands: one hash of nodes, and one with a field for each list. So there is no new entry type, and snapshots, digests and disputes work as they are.
- One question, "which lists do you hold?", serves both the leader that waits for a record and the census. A voter answers by a local read.

| Trial | Result |
| --- | --- |
| 30 real processes and six groups; three stay dead after a power cut | The five other groups serve after 1.9 s. With no catalog none does, in the 25 s watched. |
| Simulator, 40 nodes, five dead of which one is the catalog's | 40 of 40 cases recover. |
| Simulator, two replacements, up to three of the catalog's own, three of the group's disks and two of the catalog's rolled back, both new members down | The old list elects nobody in 40 of 40 cases. Without rule A it does in 16 of 16. |
| The ordinary schedules of faults, with a catalog | 79 of 80 pass. In the other the catalog lost two disks of three, because the budget of losses does not count it, and it rightly waited. |

No test of the spike fails if a majority takes the place of five in a census, or if rule C or D goes. Only the model holds those so far.

## What building it changed

| The spike | As built | Why |
| --- | --- | --- |
| Its ID is the file's `groups`. | It is 16,384, and the directory keeps its list apart. | Groups that are added later leave no gap, and nothing that counts groups of keys has to skip it. The price is a map in the place of a slice, for a node's replicas. That was not timed. |
| One hash of all lists, read whole. | A sorted set for each group, scored by index, and a question for each group. | An answer no longer grows with the cluster. Old lists stay, at some 30 bytes for each removal. |
| It has every node of a small cluster. | With fewer than `replicas` + 2 founders it has `replicas` voters, **never counts in a census**, and needs only to commit a record. | Four of five would have to hold a record, so two dead nodes of five could never be replaced. The threshold is the founders' count, which cannot change. One that followed the present list would stall at six voters. |
| Rule D has no exception. | `drain --force` removes an absent voter unrecorded, if too few are left to record anything. | With three of seven gone for good it could otherwise never change again. The old list can then get five answers only if one of the three returns. |
| It asks every node as well. | Only if the catalog cannot answer, or has not in two seconds. | That was the square. |
| An empty replica and a short list hear every node. | The catalog answers for them too. | `catalog_answers_for_short_lists` checks it. An empty replica has no level, so this needs a cluster that `init` founded at level 4. |
| Only `init` founds it. | `restore` does too, and `finalize` tells each node the founders, in order. | Committing them in group 0's log would have needed a new entry type. Two runs meet at the first node, which refuses the second list, unless it is no founder and has restarted between them. Those founders are trusted, so a dead node does not hold up an upgrade. |

Rule A goes by the level: a leader waits for a record unless it has applied its own first entry and is below level 4. Step 1 of the plan also wanted a record before each raise. That is needless, since a list that is current at the raise is overtaken only by a later removal.

**An answer that does not count still vetoes.** Every list in an answer is learned, and a census that lacks one node must have heard every other voter of the catalog. `small_catalog_and_old_files` loses a write without that (`NoVeto`).
The hope was that this would close K9 in a cluster of five. It does not: the two voters that keep their disks were down throughout, so their replicas of the catalog are as old as those of the group.
Only making a removal wait for four of the five would close it, and then two dead nodes could not be replaced.

| Trial | Result |
| --- | --- |
| 15 real processes, one dead | The other groups serve 2.6 s after a power cut, 2.3 s after three reboots and 2.8 s after their birth. With all up: 1.8 s, 1.3 s and 1.9 s. |
| Simulator, 1,000 nodes and 2,000 groups | Every group has a leader 1.45 s after the birth, and 1.03 s after a power cut. A node has 19 sessions on average then, and 34 once news has passed. Five idle seconds had no election. |
| 1,000 schedules of faults that strike the catalog too | All pass. One first failed on a fault of the checker, which [test-changes](test-changes.md) describes. They stay within the budget of losses, so none loses the catalog for good. |

## What grew with the square of the nodes

| What | Now |
| --- | --- |
| A census made a session between every pair. | It makes seven for each node. The catalog's voters have one with every node. |
| Gossip chose any node, and sessions are never freed. | Beyond 32 nodes it chooses among about 2 log N contacts (`core/news.go`). |
| A leader sent each change of members to every node. | It goes through the contacts. That is more messages, and no new session. |
| A dead node costs N/3 messages every 3 s, from each leader of its groups. | They leave [in stages](idle-nodes.md). |
| A differing digest is answered with every changed list. | Unchanged, since it costs little. See below. |
| Each node looks up every name, and a join renews every session. | [Neither does now](joining.md). A join is still sent to every node. |
| The slot map is G × N/3. | It is G + N, for hot groups and for groups with no voter in the zone too. |
| Every tick visits all sessions, to count the nodes. | It does so only while some peer is refused. |
| The first placement, which each node computes as it starts, moved the whole ring for each voter. | It moves the few nodes that were passed over. |
| `operate.Run` surveys N nodes in each round. | Unchanged. `replace`, `add` and `drain` take rounds by one node's groups. `balance` may take a round for every eight groups, so it is G × N on the operator's machine. |
| `DBSIZE`, `SCAN` and a backup visit G groups. | Unchanged, since they must. |

What is still square in the cluster's total is news that every node must have: each death is told to a third of the nodes every 3 s until it is healed, and each join to all. That is linear for each event, and the events grow with N.
Whoever tells it keeps a session with each, at 12 kB apiece. A census also asks every node if the catalog has not answered in two seconds.

| On two cores, three runs of each in turn, in ms | 250 nodes | 1,000 | 4,000 |
| --- | --: | --: | --: |
| Slot map in twenty zones, with two groups for each node, before | 1.7 to 1.8 | 10.5 to 11.0 | 74 to 104 |
| After | 1.2 to 1.5 | 5.4 to 6.4 | 21 to 24 |
| First placement in three zones, before | 1.5 to 1.6 | 13.7 to 14.6 | 197 to 207 |
| After | 0.7 to 1.1 | 4.2 to 4.7 | 29 to 47 |

The machine was busy, and the benchmarks are `BenchmarkSlotMap` and `BenchmarkFirstPlacement`. In three zones, where every group has a voter in each, the slot map was linear already, and still takes 8 ms at 1,000 nodes.
Both results are as before: a test pins a checksum of the slot maps, and 2,000 random layouts gave the same placements.

The digests were measured in the simulator at their worst. Every group changed its members at once, with announcements taken out, so that gossip alone had to spread the lists.

| Nodes and groups | Largest answer | Most that a node sends, on average over 5 s | All agree within |
| --- | --: | --: | --: |
| 250 and 500 | 9.9 kB | 1.7 kB/s | 55 s |
| 1,000 and 2,000 | 44 kB | 8.5 kB/s | 70 s |

So the cluster's total does grow with the square, but only while directories differ: once they agreed, no list was sent. No leader changed. A digest for each range of groups would need a new message, and would save a node a few kB/s for a minute, so it was not built.

## What remains

- A catalog that has lost most of its disks cannot be founded again. Requests go on, but no voter can be removed. The ways on are `vouch --accept-loss`, or a backup and a restore.
- A cluster that was founded small keeps a catalog that cannot answer, however far it grows. So does `replicas = 5` on 7 to 9 nodes in effect, since every group has three voters in it.
- Nothing could be deleted but the switch. Extents, `retired` and `vouch --current-file` serve the census of nodes, which small clusters and level 3 still take. `replica/promotion.go` can go once no `3f89889` can be a candidate.
- The simulator has no `finalize` that founds a catalog, and its older sweeps have no catalog, so that their seeds keep their meaning. `TestSchedulesWithACatalog` is a sweep of its own.
- No test fails without `Replica.Settled`, or without the wait for every voter of the catalog in `heardAllBut`.
