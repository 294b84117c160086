# Old disks in a group that once had fewer voters

2027-01-05. Current. It corrects [restart-trust](restart-trust.md).

## The problem

After a power cut no replica is trusted, and a quorum is *all the voters*. A review noticed that the list of those voters comes from the disk that is in doubt.
A group of five was drained to three and filled again, and two disks were restored from the time of three. With a third node that had been down, they were unanimous, and
served without an acknowledged write. A group of three that once had one voter needed only one old disk. Both happened on real processes.

We had missed it twice. The simulator lost only a minority of every list that a group had ever had, and no search of the model grew a group by two.

The same review found a stale read with no lost disk. A restarted replica waits a second before it votes, unless its list had one voter. That list could be two changes old.

## Options

If a list is out of date, a majority of its voters committed the next change. In a list of the full size they cannot all have forgotten, so only a shorter list is at risk.

| Option | Cost |
| --- | --- |
| A short list is never unanimous | The simplest. But a drained group needs an operator after every power cut. |
| Every unanimous quorum needs a census of the cluster | One rule for all. But one dead node would then stop every group of a large cluster after a power cut, and not only its own. |
| Each suspect takes a census before it answers, as an empty replica does | A voter cannot know whether it must. Its own list may be full while the candidate's is short. |
| **The candidate or leader takes a census, if its list is short (chosen)** | A drained group waits for every node that is not retired. A group of the full size pays nothing, whatever `replicas` is. No message or record changes its format. |

The census must have begun after every voter's present process did, so it now begins again whenever the node meets a new process. It used to do so only for a node that had not answered.

The wait after a restart is now skipped only by a trusted replica that knows of no other member, learners included. We tried removing the exception altogether, but then a
single node takes a second to start, which the script `election_birth` forbids.

## Wrong guesses

**We thought that the census was the whole fix.** The first search that grew a group from one voter to three, with a write, showed otherwise. So does one from four to five, which needs only one change.
Four voters bear one lost disk and five bear two. The leader commits the promotion, and then a write that only it, one other old voter and the new voter hold. The two old disks are rolled back.
Nobody who is left knows that the promotion was committed, so the census finds nothing, and the four are unanimous. The model found three forms of this, one after another:

| The new voter, before it knew that it was one, | Now |
| --- | --- |
| acknowledged an entry | Its acknowledgements count as a suspect's, from when it holds its promotion until its disk says that this is committed. |
| voted, so that one term was won twice | So do its votes, until it has stored a list that names it as a voter. The candidate's update brings one. |
| answered the census, and then got the dead leader's last packets and committed early | It helps an early commit only for a leader that has echoed a later heartbeat. |

Each needs the disks to be lost within moments of a promotion. We weighed saying so in the guarantees, and chose the rules because they are short (`replica/promotion.go`). They cost a new voter one
sync before it counts. The list is stored in the record that already holds a removal.

**We thought that a list was safe if the group had at most one voter more.** By the same steps that is false when `replicas` is even. So the guarantee is for a minority of `replicas`, even while a replacement gives the group one voter more.

## Older programs

An older program answers a census, and reads the stored list as it reads a removal's. But it takes no census for a short list, and as a new voter it counts at once. So a group is protected only when all its nodes have been upgraded.

## Evidence

Later the first option was taken after all, for a list of which a whole majority may be lost: a census on old cluster files could still confirm one. See [K9](bugs/K9-former-member-rolled-back.md).

The scripts `members_regrown`, `members_new_voter` and `lease_regrown` stage each case, and each fails without its rule (`test/mutation`). `TestAShortListOfVotersCountsOnlyOnAnOperatorsWord` uses real
processes. The [model](../test/model/README.md) has four searches that grow a group, and five planted bugs, of which one is the old rule.
