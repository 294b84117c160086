# C1b. Founders that were all replaced, and are given to `init` again, form the group anew

**State:** partly fixed.

**How it showed.** A group's three founders were replaced one by one, and a write was acknowledged. The three machines were rebuilt by a script that runs `init`, and
started while the group's members were down. They elected a leader, and the key read as absent. It showed on real processes in every run, also with the fix for C1.

**Cause.** Since C1's fix a new directory is suspect, so a first election needs all the voters. But the list of voters is the one that `init` wrote, and here none of
those nodes remembered that the list had changed.

**Fix.** Since `67f8939`, a list that `init` or `restore` wrote is unanimous only after a census: every node of the cluster file must say that it knows no newer
one. That was already the rule for a short list. Only the first voter of each group asks, so that a birth does not link every node to every other.

A restored cluster does not wait for a node that it refuses for its founding (`33f0bba`). The first form of the fix did, and an existing test caught that.

If the founders also have a cluster file that lacks the members, and none of those calls them, no fix is possible. Their disks, files and messages are then exactly those of a new cluster.
Joining by a seed makes that easier to reach, since no file need list a node that joined. It is one of [the limits of promise 6](../../docs/guarantees.md#6-an-old-or-empty-disk-costs-time-never-an-answer).

So each voter of the catalog that joined by a seed calls two founders outside the catalog, twice a second (`core/formerfounders.go`). A call from beyond the file stops every census, and so the birth. Before that only gossip called them, every few seconds and at random, and a birth takes one.
One such voter that runs is enough.

A forgotten founder has given up its address, which may be a stranger's by now, so it is not called. That used to leave a form in which the members all ran, and nobody was called.
Now the catalog refuses to forget the last two founders, or the last one where every founder is in every group, unless the operator gives `forget` a cluster file that lists the joined nodes. That is the file which `3f89889` made every operator keep.

**One form is left in which `3f89889`, with its newest file, would have waited:** the joined voters of the catalog are all down or out of reach, and the founders are given the first file. No node can close it.
In one run an operator writes a file, makes a key, and runs `init` and `serve` on three blank machines. In the other, those machines served for a year, joined nodes replaced them and are down, and a script blanks them and runs the same commands with the same file and key.
Whatever the cluster recorded is on disks that are blank or off, and whatever `init` draws is drawn alike in both. The first run must serve, so the second does. Only a change of the file or the key could tell them apart, and a join changes neither. So this holds only for as long as `init` takes a file and a key that have been used before.

A rule on changes could keep a cluster out of that state: founders would stay a majority of some group until the file was renewed. But it would close nothing. The same script would then blank most of a group's disks, the blank founders would have the same disks, files and messages, and they would serve just the same. It would also stop the third healing of a cluster of five.
Nor can a node mark the file or the key as used, since the script brings its own copies.

**Dated keys were tried, and failed.** A model tester noted that the two runs may differ in the key's age. In [the patch](../spikes/dated-keys.patch), `keygen` dates the key in a comment, and a birth under a key that is over a day old waits for `vouch`. Its tests gave this:

| Run | With the patch |
| --- | --- |
| The former founders start under a key that is two days old | They elect nobody. |
| They start under a key that is an hour old | They still found a second cluster: "n1 is elected in term 2, which n1 has already led". |
| A true first start, under a key that is two days old | It waits for an operator. On real processes a write got `TRYAGAIN` after 15 s, and `OK` with a new key. |

The third row breaks [the contract](../../docs/guarantees.md#stable-interfaces), under which `keygen`, `init` and `serve` make a cluster that serves, however long ago the key was made. The patch was therefore not merged. Keeping the founders in their groups for the key's first day would cover the second row and not mend the third, so it was not added.

**No fix is left to try.** No other limit or date does better. Whatever the key's age in the second run, the operator of the first may have made the key just as long before using it. The two then agree in every file, date and clock as well, and the contract has the first one serve.
So the commands say it instead. `replace`, `drain` and `forget` warn when they take out a founder and were not given a current file, and `init` says that it prepares a new, empty cluster. [which-cluster.md](../which-cluster.md) lists the other options.

**Cost.** A birth needs every node of the cluster file that is not marked `retired`, and each group's first voter must reach them all. `status` names the nodes that have not
answered. A node of an earlier cluster that the file does not list, and that calls under the same key, holds the birth up until it is stopped. In the simulator the first leaders come after 1.3 s in the place of 1.1 s, with 60 nodes and with 600. Simulating the birth of 600 nodes and 120 groups took 42 s of one processor
and 1.2 GB in all, against 3 s and 0.2 GB with disks that were vouched for. It was not run on 600 real processes. No format or message changes.

**Test.** The script `members_former_founders` of `internal/core`. A mutant takes the rule out, and the script catches it. The first reproduction, on real processes, lost
the write at `c24f2e9` and holds with the fix. `TestSchedulesFromBirth` and `TestFoundersThatStartSecondsApartNeedNoOperator` in `internal/sim` check that a true birth needs no operator.
`TestFoundersThatJoinedNodesReplacedFoundNoSecondCluster` in `internal/core` fails without the calls. `TestFoundersThatJoinedNodesReplacedFoundNoSecondClusterWhileThoseAreDown` shows what is left, and is expected to fail.
`TestEnoughFoundersToStopASecondClusterAreNotForgotten` and `TestTheLastFounderIsForgottenOnlyWithAFileThatListsTheJoinedNodes` fail without the rule on `forget`. No second reader has seen the calls.

**Review.** A second model found that the write was still lost if one founder had been replaced while it was down, and only the others were given to `init`.
That founder has the longest log, which is not the one that `init` wrote, so it stood with no census. Its record of their syncs usually stops them, but not after
`vouch --accept-loss`, which `status` then suggested, nor after 17 starts without a seal (see [K4](K4-restarted-witness-and-vouch.md)). Both forms read the old value on
real processes. Since `35f7e4c` a census is needed whichever voter in doubt is as `init` left it, and both hold. The script `members_dead_founder` was seen to fail without that. It
costs this: a group that needs all its voters, one of which was given to `init` again, also waits for every node of the cluster, as it does for an emptied one.

The reviewer also followed the advice of a birth that waits for an absent node. It asked for `vouch` on the first voter alone, which changed nothing. It now asks for most
of the voters (`0e8af76`), and that ended the wait on real processes.

A third reader broke `35f7e4c` in the simulator. The founder that was replaced had been paused while it led, and so needed no election. It filled the logs of the other two, and committed an entry with them
where the real group had committed another. As above, its record of their syncs had to be defeated too. Since `2bb373e` a leader sends no entries to a voter that has restarted with the log that `init` wrote, unless a
majority of the voters are trusted or it has a census. The script `members_paused_founder` was seen to fail without that, and catches a mutant. It also held in 21 variations, with loss, further restarts and either order of meeting.
It costs this: if a voter restarts before it has taken a new group's first entry, the leader may have to resign after some seconds, and the group waits for another census. This form was not run on real processes.

A fourth reader tried to break `2bb373e` with 303 scripts in the simulator, and could not. In 271 of them a group of 1, 2, 3 or 5 was born, and a voter, a new learner or a spare was killed, powered off, emptied or given to `init` again.
That happened before the first election, within 3 ms of it, five times in a row, or under a live leader while another voter was down. In 264 the group took a write once every node was back, after three elections at most. The other seven lose
more disks than the group can: its only voter is given to `init`, or one of its two is emptied. One of each kind was run without the fix, and ended in the same way. The cost above is real: with a spare down, a voter that is killed just after the first
election leaves a group of three without a leader until the spare returns, and `status` names it. Without the fix the leader stayed. The other 32 scripts varied `members_paused_founder` in the order and the delay of the meetings, and in half of them one
founder was emptied instead. All held, and 12 diverged without the fix. A real `restore`, several groups and real processes were not tried.

**What a user would see.** Former founders serve a second, empty cluster.

**What it takes, and how often.** All of a group's founders were replaced, and have `init` run again with a cluster file that lacks the members. The members are down, or the operator has a newer file and did not use it. No fix is possible, so keep the file that `holdfast nodes` prints.
