# Can a census lack one node, and be as safe as one that hears them all?

No. This page has the proof, and the rules that were tried. The figures are for five replicas.

## The problem

From level 4 a census may lack one node, so that a dead machine stops no other group ([the catalog](catalog.md)). That node may be a spare which has since become a member.
If it is the only later member in the old voters' files, they elect a leader where `3f89889` waits ([K9](bugs/K9-former-member-rolled-back.md)).
The asker cannot tell. So the hope was for a rule on *changes* that keeps the group out of that state.

## The proof

n1 to n5 are the voters, and n6 is a spare. n3 and n4 stop, and images are taken of n1, n2 and n5.

- **Run A.** The power fails. n1 to n5 return, and n6 does not. It has no part in the group, so the five must elect a leader.
- **Run B.** n6 replaces n3. n7 joins and replaces n4, and n8 joins and replaces n5. Each step may wait until every running node has recorded anything at all. It cannot wait for n3 or n4, which may never return.
  A write is acknowledged. n1, n2 and n5 are put back from their images, and start beside n3 and n4, while n6, n7 and n8 are down.

The five have the same disks and get the same messages in both runs, so they elect a leader in B too. Whatever a rule wrote, it wrote on disks that are rolled back or off.

**The loss takes exactly three rolled-back disks:** those of two members and a former one. With two it cannot happen, since three of the five committed the first change.
That is as many as the older case of K9 takes, in which the files lack n6 as well. At `3f89889` that case took one replacement, and now both take two.

## Rules that were tried

The [model](../test/model/README.md#the-model-of-old-lists) ran with `FULL=5 LISTED=63`, and with `OLD_DISKS` and `MUST_HOLD` as the rows say.

| Before a removal, the present list must be held by | Safe | Loses a write | Its cost |
| --- | --- | --- | --- |
| four of the six voters, as built | two old disks (6,373,293 states) | three, after two replacements | |
| all the voters that stay | two replacements (3,132,542 states) | three old disks, after three replacements, in the simulator | Two dead voters can be replaced only if they are excused, as they were there. No live voter can be drained while another is down. |
| every node that was ever a voter | four old disks (30,527,830 states) | five, after three replacements | No dead machine can be replaced. |

The second row is run B, which `TestFormerMembersWhoKnewOneLaterMemberAsASpareElectNobodyThoughAllOthersRecordedEachChange` stages with a catalog. The model ran out of memory on three replacements under that rule, after 76 million states.
A search that stops at two replacements makes that rule look like a fix. It only puts the loss off by one, so it was not built.

## Giving up run A

[This patch](spikes/small-clusters-hear-every-node.patch) is one line. With it, a cluster that was founded with fewer than seven nodes hears every node, as at `3f89889`, and neither marked test of this case shows the loss.
But one dead spare then stops such a cluster after a power cut, until an operator vouches. Three tests of [M1](bugs/M1-one-dead-machine-stops-every-group.md) fail.

Nor does it end the matter. In a larger cluster five of the catalog's seven hold the list, and a census that lacks one node hears at least four of those. So by that count, which no search has checked, the loss there takes four of the catalog's disks.
The proof holds for any size, if enough is rolled back. Only a census of every node is as safe as `3f89889` in every run, and that is M1. The patch is not applied.

## A second reading: time

A later model read the proof for what it assumes. It holds for any rule that goes by disks and messages, since n3 and n4 can be neither waited for nor told. It leaves out one input, which is the wall clock.
Run B takes two replacements, and a rule could keep those an hour apart. The five could then leave out n6 only if the newest of their disks was written less than an hour ago.

That meets neither aim in full. A power cut that lasts over an hour would wait for the dead spare again, and a restored image often brings its old clock with it, so the loss would only become rarer. It would also hold the second of two dead voters in its group for an hour.
Nothing else in the rules on trust reads a wall clock. It was not built.
