# Who must be asked before an old list of voters counts

A group whose voters have mostly rebooted cannot trust its list of voters, since the list is on the doubted disks. So it asks others whether there is a newer one. That is the *census*.
`3f89889` asks every node. It is safe, and among 600 machines it never ends: after a power cut in which one stayed dead, none of 120 groups had a leader ([M1](bugs/M1-one-dead-machine-stops-every-group.md)).

This page says what is built, designs the *catalog* that is to finish the job, and orders the remaining steps. The figures are for five replicas, of which two may be lost.

*The census that lacks one answer has since become a switch that is off, `--census-skips-one`, because with old cluster files it is less safe than 3f89889. [M1](bugs/M1-one-dead-machine-stops-every-group.md) has that decision.*

## The invariant

**Every quorum includes a voter that remembers each committed entry, changes of members included, or else hears from a node that remembers a newer list.**
The present voters may lose two disks at a time. Former members may be rolled back, emptied or given to `init` freely.

## What is built

| Rule | Level | Code | What it gains by itself |
| --- | --- | --- | --- |
| 1. "All the voters" includes one whose promotion is only in the log. | any | `replica/pending.go` | With rule 2, one replacement needs no census ([K9](bugs/K9-former-member-rolled-back.md)). |
| 2. A voter is removed only if four of the six stay and hold the list. | any | `replica.checkEnoughStay` | Two nodes remember any change. |
| 3. A list of three or fewer is never unanimous. | any | `guard.tooShort` | A regrown group needs no census. |
| 4. With `--census-skips-one`, the census for a full list may lack one node. | 4 | `guard.censusSuffices` | One dead machine stops no other group, at a power cut or a birth. |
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
The five then look exactly like a cluster of six with one dead machine. `3f89889` waits for n6, and rule 4 elects a leader. No design can recover the one and wait in the other, so that rule is off by default.
There is also one gap that no test stages. A node of `3f89889` that missed `finalize` stops when it applies the raise. If it were elected first, it might propose one removal by its own rule in the moment before that.

## The catalog

It is an ordinary group with no slots, whose ID is the cluster file's `groups`. It records nodes, addresses and each group's lists of members. It decides nothing about a group: a list in it is a fact that the group has already committed.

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

**It is not in the program,** because a cluster that had it could not be run. `replace`, `drain`, `doctor` and `backup` take the catalog for a group of five with keys. `restore` and `finalize` cannot found one.
And a switch in the cluster file is the wrong thing to trust: see step 1.

## The remaining steps, in order

1. **Say in each group's log that it records.** A leader that does not know of the catalog would remove a voter unrecorded, and a census would then trust the catalog wrongly. So rules A and B must both go by the group's own data,
   as rule 4 does. A level is the simplest way: level 4 if that is still unreleased, and else level 5. Raise a group only once the catalog holds its present list. Then delete `Config.Catalog`.
2. **Apply the spike, and give the catalog to every simulated cluster.** Count it in `faults.anyGroup` and in the budget of losses. Write a mutation rule for each of rules A to F, with cases that share three machines and that let two of the catalog's voters lag.
   In a cluster of fewer than seven nodes it has them all.
3. **Teach the operator's commands.** Take the groups from the nodes' directories and not from the file, and each group's full size from the group. `backup` skips the catalog, and so must `SCAN`, `DBSIZE` and `FLUSHALL`: the gateway
   should ask only groups that own slots. `replace` and `drain` move the catalog first.
4. **Found it.** `init` needs nothing beyond the spike. `restore` founds it empty, since a restore keeps no members. `finalize` must choose its founders among running nodes, and commit them once in group 0's log. Each founder then makes the replica that `init`
   would have, on the operator's step and never by itself: a node that did so whenever it lacked one would turn an emptied catalog into a new one.
5. **Ask only the catalog.** The spike still asks every node as well, which makes N² sessions. Ask them only if the catalog cannot answer for the group, or has not within two seconds. Ask it only for the asker's groups, and delete all but each group's newest list.
6. **Let an empty replica use it,** and a short list. Both still hear every node. For an empty one, the candidate's own census is enough from level 3, by the model, in which an old disk stands for an empty one.
7. **Read nodes from it.** The spike records each node once, and nothing reads that. Fill `Directory.Nodes` from it, cache that on disk, and feed the address book from the directory. A cluster's ID should then close [the bug of two clusters with one founding](bugs/C6-two-clusters-one-founding.md).
8. **Joining, then healing.** Healing adds before it removes, and replaces the catalog's own voters first. By rule 2 it must remove dead voters before live ones.
9. **Delete** `replica/promotion.go`, which the model no longer needs, once no `3f89889` can be a candidate. Extents and `retired` can go with step 7.
