# Who must be asked before an old list of voters counts

A group whose voters have mostly rebooted cannot trust its list of voters, since the list is on the doubted disks. So it asks others whether there is a newer one. That is the *census*.
`3f89889` asks every node. It is safe, and among 600 machines it never ends: after a power cut in which one stayed dead, none of 120 groups had a leader ([M1](bugs/M1-one-dead-machine-stops-every-group.md)).

This page says what is built, designs the *catalog* that is to finish the job, and orders the remaining steps. The figures are for five replicas, of which two may be lost.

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

Nodes, groups and slots are also behind one `cluster.Directory` now, and links of level 4 name a group by its plain ID.

**Rule 4 was the surprise.** It was meant as a second condition on a catalog's census in small clusters. But rule 2 leaves four holders, of which at most two are lost, so two nodes
remember. A census that lacks one answer reaches one of them. It needs no catalog, no message and no stored format, and the [model](../test/model/README.md#the-model-of-old-lists) finds it as safe as the census of every node.
It cannot be stretched: `CensusSparesTwo` loses a write. If 1% of machines are down, two or more are down 1% of the time among 15, 12% among 60 and 98% among 600. So large clusters still need the catalog.

Details that matter:

- It waits for level 4, because an older leader does not keep to rule 2. The asker goes by the level of its own data. After a restart it has applied nothing and does not know that, so it gives its state machine an empty piece of work.
- The node must have been silent for two seconds. One that answers with a longer cluster file, or that is refused, is never left out. Safety with current files does not need that, but safety with old files is better for it.
- Rule 5 came from asking when fewer than two remember. The answer is a group of one. Where every node is a voter, that one is in every full list, so it is asked anyway; a short list therefore hears everyone (`ShortListSparesOne`).
- An empty replica still hears every node before it counts. It has no data to tell it the level.

**Where it is weaker than `3f89889`.** Only with old cluster files, in a case that K9 already half covers. Suppose that the files of the five old voters list n6 and lack n7, that both have since joined, and that both are down.
The five then look exactly like a cluster of six with one dead machine. `3f89889` waits for n6, and this program elects a leader. No design can recover the one and wait in the other, so this is the price of the feature.
There is also one gap that no test stages. A node of `3f89889` that missed `finalize` stops when it applies the raise. If it were elected first, it might propose one removal by its own rule in the moment before that.

## The catalog

It is an ordinary group with no slots, whose ID is the cluster file's `groups`. It records nodes, addresses and each group's lists of members. It decides nothing about a group: a list in it is a fact that the group has already committed.

**It has seven voters, and five must hold or answer.** In general it is the least number of which any two sets share more voters than a group may lose: (voters + losses + 2) / 2, rounded down.

- C1. A leader proposes a voter's removal only once the catalog has committed the present list, and five of its voters have synced that.
- C2. A census is complete if it satisfies rule 4, **or** if five voters of the catalog have answered. They need no leader and no trust, and answer from their data and their whole log.
- C3. **An answer does not count if its sender is in the asker's own list,** or if its replica of the catalog is empty, known to be old, or as `init` left it.
- C4. The asker goes by the newest list of the catalog's voters that it hears of. The catalog records its own present list, as in C1, before *every* change of its own, promotions too.
- C5. A census begins again whenever the asker meets a new process, as today.

### How the limit is closed

The first draft asked a majority of a catalog of five. One rolled-back disk then fools it, since two majorities share only one voter. In a small cluster that disk may be one of the group's three, so the catalog added nothing there.

With five of seven, three of the catalog's disks must be rolled back unseen. By C3 none of them can be one of the three that the group's own list needs. So a write is lost only if **six** disks are rolled back unseen at once, three
of them in the catalog. That is beyond what any group is promised to bear. It holds wherever the catalog is placed (`catalog_shares_every_machine`), so placement is a matter of availability alone:

| Voters of the asker that are in the catalog | Dead machines that its census bears |
| --- | --- |
| none | any number, of which two may be the catalog's |
| one | any number, of which one may be the catalog's |
| two | any number, but none of the catalog's; or any one machine |
| three or more | any one machine, by rule 4 |

A small cluster thus falls back on rule 4 by itself, with no threshold of size. Place the catalog on nodes that share no group with each other, as far as the cluster allows, in zones of 3, 2 and 2.
If 1% of machines are down, three of seven are in 0.003% of power cuts, and two of six in 0.15%.

This is still not *exactly* the safety of asking everyone, and nothing short of that can be: `OneMoreCatalogDisk` shows the limit. If even that is too much, use C2 only after rule 4 has waited for some seconds. The spike does so.

### How the birth is closed

The catalog is born as any group is today: all its founders, and a census by rule 4. By C3 an unborn catalog answers for nobody, so the other groups are born either by rule 4 or after it. Founders that were replaced and given to `init` again
are then only rolled back to their first entry, which the model covers (`birth_after_all_were_replaced`, `UnbornCatalogAnswers`).

The price is that a new cluster with two dead machines waits, until an operator vouches for most of the catalog's seven founders. A birth is attended, and a power cut is not.

### Options that lost

| Option | Why |
| --- | --- |
| A majority of a catalog of five | One rolled-back disk fools it (`MajorityRecords`). |
| Keeping the catalog off every group's machines, for safety | It cannot be done in a small cluster, and each later change of members could undo it. C3 is one line, and needs no placement (`OwnVotersAnswer`). |
| A birth once nine nodes in ten say that they have no cluster | The tenth may be all of a group's present members (`BirthSparesThree`). |
| Registering each founder's directory, so that any three can start a group | It is a second way to be trusted, with IDs and a record of its own, and it gains only the birth of a dead machine's own groups. |
| Recording only before removals, in the catalog's own changes too | Two promotions in a row leave its old list able to answer (`CatalogGrowsUnrecorded`). |
| A linearizable read of the catalog | After a power cut that needs all its voters, so one dead machine among seven stops every group. |
| A census of the members that the catalog lists | A dead learner stops a group whose voters are all up. |
| Seven fixed nodes that store lists, with no log | Lists are ordered, so they need no consensus. But replacing one of the seven then needs a protocol of its own, which Raft gives for nothing. |
| Leaving out k nodes, and making k + 3 voters stay | Five voters do not have that many. |

## The remaining steps, in order

1. The catalog's group, its records and its census, in `core` and the simulator.
2. Founding it at `init`, `restore` and `finalize`, and the operator's commands.
3. Nodes and addresses in it, joining, and healing.
