# Adding and removing groups

At `3f89889` the number of groups was fixed for ever. `groups` in the cluster file now means the number at birth, so the cluster's identity, the first placement and the first slots stay as they were.
The [register](joining.md) gained a record for each group that was added or removed. So IDs are arbitrated, spread and kept on disk by code that existed. No record is deleted, so no ID returns.

## Founding a group once

A founder's first replica is trusted. If three founders could make theirs a second time, after losing their disks, they would elect a leader of an empty group.

| Option | Verdict |
| --- | --- |
| A node founds its replica if its disk has none | An empty or old disk founds it again. |
| The founders start suspect, as after `init`, and take a census | Every birth needs all five, and in a small cluster every node. Five emptied disks would still found it again, with no operator's mistake. |
| The command tells each founder, as `finalize` does for the catalog | A request that is delayed or repeated reaches a disk that has been emptied since. |
| One process founds a group of one, which grows by learners, as first planned | Eight changes of members for each group. Worse, the census that lacks one node is safe only because no list has a single voter ([rule 5](catalog.md#what-is-built)). |
| The record names each founder's *process*, by a random token that is only in its memory | **Chosen.** |

A named process makes its replica at the one moment at which it first hears of the group. Any other process of that node starts an empty replica, as after the loss of a disk.
So an added group is exactly a group whose founders lag or have lost their disks, and the arguments for censuses, births, holders and healing need no new case. Three details:

- The token changes when a peer shows that another process has run under the node's name, since that one may have been a member.
- A node that knows its disk to have been rolled back distrusts all its replicas until it restarts. Three such nodes could found nothing, so a replica that is made after the discovery is exempt.
- A census starts again when the node learns of a group, because it passed over that group's lists until then. Only a unit test holds this.

The price is that a group is stillborn if most of its founders restart in the second between the survey and the record. Its ID is then spent.

## Why a group is opened

A group can be removed only if its own log says that it has no slots, and a stillborn one has no log. So a record begins as *founding*, and no move may begin to such a group. The command *opens* it once it has a leader, or else *abandons* it. The register orders those two.
Letting each leader open its own group would need no command to stay alive. But 64 leaders would race for 64 revisions, each sent to every node. Running the command again finishes the work instead.

## Removing a group

The command only moves the slots. The node that takes the petition then checks two things, both of which stay true for ever:

1. The group's log has committed `retire`, which it does only with no slots and no open move.
2. Each group that it adopted slots from has closed that move. Otherwise that source could never learn how many keys to forget.

**The removal is one last list of members, empty and newer than any.** That was the simplification of this work. A replica writes it to its log before it is erased, an old member is sent it, and a census finds it.
So five former members that are all rolled back, or given to `init`, elect nobody.

The first design also wrote that list into the catalog's data. That gained nothing: the catalog's voters have the register, and tell any process that they meet.

## Figures

Six real nodes with 12 groups shared two busy cores with a checked load. Each figure is of one run.

| Command | Time |
| --- | --- |
| `add-groups 1`, or 11 more | 0.3 s |
| `add-groups 200` | 4.2 s |
| `remove-group`, with no slots | 0.5 s |
| `remove-group`, with 1,365 nearly empty slots | 8.0 s: a second for each of eight heirs, one after another |

No request failed, and no other group changed its leader.

In the simulator, cases 100 to 259 of the schedules of faults pass. They opened 795 groups, removed 356 and abandoned 196. Three planted defects first survived, each because another rule hid it in the staged case.

## What is left

- A group that has lost its majority cannot be removed, even if it has no slots, since only its log can prove that.
- A node writes the register to disk a moment after it acts on it. A removed group could return only if all its members and every node that their census hears had lost that revision.
- A drained node that still runs may be chosen as a founder. Nothing tells it from a founder that never had a group.
- The lab's load generator reports by the groups of the cluster's birth.
