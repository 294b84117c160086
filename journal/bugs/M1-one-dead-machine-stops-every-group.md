# M1. After a power cut, one dead machine stops every group

**State:** partly fixed. The census of the catalog stays. The census that left one node out, which this page describes, was withdrawn because it could lose a write. [K9b](K9b-census-leaves-a-node-out.md) says what waits now.

**How it showed.** In a cluster of 600 nodes, one stayed dead after a power cut, and none of the 120 groups had a leader. In the simulator, 29 of 30 nodes restarted, and no group had one after 60 s.

**Cause.** From level 3, a group most of whose voters have rebooted first takes a census, to rule out that it has moved to other nodes ([K9](K9-former-member-rolled-back.md)). The census asks every node of the cluster file.
Marking the dead node as `retired` helps only once no group lists it.

**Fix.** From level 4 a census asks the catalog, and where that cannot answer it may lack the answer of one node, which has been silent for two seconds. [The journal](../catalog.md) gives the argument, and the model checks it. On 15 real processes with one dead,
the other groups served 2.6 s after a power cut, 2.2 s after three reboots and 2.7 s after their birth. With every node up those took 1.6 s, 1.4 s and 1.6 s.

**What still waits.** Where the catalog cannot answer for a group, two dead machines stop it. That is so in a cluster founded with fewer than `replicas` + 2 nodes, for a group with three or more voters in the catalog, and
while three of the catalog's seven are down. One is then still enough for a group that is short of voters, has `replicas = 1`, or has an empty replica and too few seals. One stops any group below level 4. A birth waits if two are dead.

**Cost.** A group no longer shrinks to one voter in a cluster that has more nodes than `replicas`. What is left of [K9](K9-former-member-rolled-back.md) grows by one case.

**Test.** `go test ./internal/core -run 'DeadMachine|Census|Shrinks'`, and the simulator's `TestFormerMembersAreRolledBackWhileAMachineIsDead`. `TestManyDeadMachinesStopOnlyTheirOwnGroups` has five of 40 dead.
`TestADeadSpareStopsNoGroupOfASmallCluster` shows what still waits, and is expected to fail.

**Review.** A model that had not written the fix read it for groups of two to five replicas, for shrinking, and for a holder that has yet to hear of a commit. With current cluster files it found no fault. It did not run the model.

**With old files the fix can lose an acknowledged write that `3f89889` keeps.** The reviewer ran `TestFormerMembersWhoseFilesLackOneLaterMemberElectNobodyWhileBothAreDown` with a census that must hear every node, and nobody was elected.
It looked for a way to have both, and found none. The five cannot tell that run from a power cut beside a dead spare. Replacing dead voters first only takes one replacement more to reach the same state, and another
node's answer helps only if that node has stored the newer list, which is the catalog. So the loss is the price of this feature, and not of the older bug. It needs all that K9 needs, but for files that are less old.

By reading, a birth goes by the level that `init` wrote, which says nothing of the group's true history. So founders that are all given to `init` again no longer wait for the one dead voter of a group that `3f89889` had shrunk to it.

**First decision.** The census that lacks one answer was first on by default. After that review it became a switch that is off, since where safety and availability collide the group waits. The test above now passes without a mark.
Two aims cannot both be met in that one run: that no dead machine stops a group in which it has no part, and that nothing is less safe than 3f89889. A catalog on other machines meets both in a large cluster.
In a cluster of five and a spare it cannot, and whoever builds the catalog must have one aim given up there. Taking the fix out altogether was the other choice. That would have denied it to operators who keep the
cluster file apart from the data, for whom it is as safe as before, and the catalog's spike builds on it.

**Second decision.** With the catalog built, the switch is gone and its behaviour is the default, because a dead machine is common and this loss needs two replacements, three restored images and five old files. It was narrowed first.
A node that the asker's disk had never known of is not left out, which is why the test above passes. And whatever the catalog holds stops an old list, even where its answers do not count.
`TestFormerMembersWhoKnewOneLaterMemberAsASpareElectNobodyWhileBothAreDown` shows the case that remains, and is marked as K9. No second reader has seen the catalog.

**What a user would see.** After a power cut, groups wait for a dead machine that holds none of their replicas.

**What it takes, and how often.** The catalog cannot answer their [census](../../docs/guarantees.md#the-census), as in most clusters of under 20 nodes. The wait is deliberate, since that machine might know of newer members. So is that for a node that the cluster file lists, and that has never run. Start it, or vouch. `forget` works only while some group has a leader.
