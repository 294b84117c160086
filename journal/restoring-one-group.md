# Restoring lost groups while the others serve

2027-01-08. Current. A model wrote this, and no second reader has checked it.

## The problem

A group that has lost all its copies waits for ever. The only way on was to restore every group into a new cluster. With 120 groups, that
stops 119 healthy ones, and takes from them every write since the backup.

Loading the file is easy. The hard part is that the old group may not be dead: a disk that was only unmounted can return, with later
terms and later entries than the backup. Two histories of one group must never both serve, and Raft must never merge them.

## Options

| Option | Verdict |
| --- | --- |
| Stop the members, and load the file into their directories under a high term | No. No term is known to be high enough, and a returning majority of the old members would serve beside the new one. |
| Found an empty group, and write the keys back as a client | No. It shows half-restored data, and loses versions and request IDs. |
| Finish a fresh backup with the lost group's file from an older one, and restore the whole cluster | It saves the others' writes, but not their service. |
| The catalog gives the group a new generation | The first design. It needed new entries, new messages between replicas, a new order of lists, and a way to load a file on every member. |
| **Remove the group, and let the backup stand in for it as the source of a move** | Chosen, once groups could be added and slots moved. It adds no entry, no stored format and no message between nodes. |

A group's ID is never used again, and a removal is a last, empty list of members. So that is the fence: Raft cannot merge two groups, and an old disk that meets any node is erased.

## The steps

1. **Check.** No node that answers has data of the group. The operator has named every silent node, and no peer hears one. Every other group answers. The backup is this cluster's, and is read through once.
2. **Add** an empty group for each lost one. This comes before anything that cannot be undone.
3. **Give up** the lost groups in the register.
4. **Drop** the open imports that an interrupted run has left. Those of a real move [stay, unless the operator gives them up](bugs/H1258-restore-groups-erases-a-targets-copy.md).
5. **Find the orphans:** the slots whose latest claim, among the living groups' own records, is of no living group. The backup's layout plays no part, so slots may have moved since it was taken.
6. **Open** an import at the empty group, under an epoch a million above any that is known. Then read every group's record again, and stop if anyone else has or awaits one of the slots. Of two commands at once, at least one sees the other.
7. **Deliver** the backup as parcels. Each continues the checksum of the one before, so a lost reply only repeats one. With the last, the group adopts the slots, 2^45 versions on, so that no old `WATCH` matches.

Several groups are named at once because machines share groups, and step 5 needs the word of every group that is not lost.

## A trial

Nine real nodes had 24 groups and 116 MB. Three were killed, which lost four groups, while a client went on writing to another with no error. The command was killed as it sent the slots.
Run again, it restored the remaining 16 MB in 0.8 s, and the count of keys was right. The dead nodes were then drained and forgotten, and `doctor` was silent. Nothing larger was timed.

## Limits

- If silent nodes still run, cut off with a majority and with clients, nothing can stop them. Nor can anything in the moment before returning ones hear of the removal. So the operator vouches that they are gone.
- It needs a working catalog.
- It refuses if a living group had released slots to the lost one, and not yet heard that they were adopted. That group still has their data, and could send it to the new one. That would need a new step of a move.
- Parcels go one at a time, through the operator's machine.
- It is tested on the state machine and on real processes, and not in the simulator or the model. Each step at the target is one that those cover for ordinary moves.
