# O43. After reboots, the copy that `keep` named cannot come to lead, and its group stops

**State:** fixed.

**How it showed.** Cases 178 and 1000000036 of `TestRivalOrdersAmongFaults` ended with "has not recovered within 10s". Two other voters took turns to lead, each for four seconds,
and offered snapshots to the rejected replica, which refused them. Nothing was lost, and no answer was wrong.

**Cause.** Four waits made a circle. Most voters had rebooted, so a commit needed every voter. The rejected one was behind the log, and takes a snapshot only from the named copy, which must lead to send it.
That copy was untrusted, in a cluster with more nodes than the group has voters, so it could not campaign without a census or a proof. A proof takes a commit.
And it had dropped its census, unfinished, as soon as it followed a leader. The gaps between leaders lasted about 10 ms, which was too short to finish it.

The agreement on verdicts was the first suspect, and has no part in it: the verdict was in force everywhere. By the code, `3f89889` has the same circle; it was not run there.

**Fix.** The named copy takes a census although it has a leader, once it has lacked one for `Timing.Patience` while a member waits to be rebuilt. The rules of elections and commits are unchanged.
A first version did not wait, and so also acted in about ten cases of the sweep that recover without it. With the wait it acts on three replicas in all 400 cases.

**Test.** The script `dispute_named_census`, which fails without the fix. The sweep is unchanged.

**Review.** A model that had not written the fix read it, and found no way for it to lose a write, or to let a census count that should not. It ran no test of it, and staged no case of its own.
The fix changes only when a node asks. What completes a census, the new round at each new process, and `Unanimous` are untouched, and `ListNeedsCensus` gives the answers that it gave.
A census belongs to the node, so a follower could already complete one for another of its groups, and keep it under later leaders. So the fix makes no new kind of state.

The circle can remain where the census cannot finish. One silent node is enough, as in [M1](M1-one-dead-machine-stops-every-group.md). `CensusSkipsOne` may not help then: `findLevel` still asks `ListNeedsCensus`,
so a named copy that has applied nothing since its start looks up its level only between leaders. That would cost time and no answer, and was not staged.
