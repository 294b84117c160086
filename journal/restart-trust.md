# Whether to trust a restarted node

*Partly overturned: a new directory is suspect ([C1](bugs/C1-init-on-a-rebuilt-machine.md)), a disk that is known to be old counts as empty ([C2](bugs/C2-known-old-disks-elect.md)), a proof can be withdrawn ([C3](bugs/C3-earlier-process-votes.md)), and a seal on a volume never vouches ([P1](bugs/P1-lasting-seal-vouches.md)).*

2027-01-04. It replaces the second half of [restart-trust-fence](restart-trust-fence.md); the seal, which that entry
chose, stays. [regrown-groups](regrown-groups.md) corrects it for a group that once had fewer voters.

## The problem

Raft assumes that a disk forgets nothing. A restored volume or a replaced machine breaks that, and the node cannot tell an
old disk from an honest one. A *seal* in memory vouches for the disk after a crash. After a reboot nothing does, and the replica
is *suspect*. Under a live leader that is easy: the replica counts again once it holds an entry that was committed without it.

The hard case has no leader and too few trusted voters to elect one, as after a power cut. The first design used a *fence*. A
suspect that had heard every other voter could vote again, above their terms and for no log behind theirs. By `94cc91b` it had
been patched once, and three more holes were known:

| Hole | What the fence had assumed |
| --- | --- |
| A removed node restarted empty, and served as a witness. Two leaders served at once, with no disk fault. | that whoever is in the list of members remembers the group's past |
| A suspect heard the followers, then a leader that had committed and restarted in between. | that answers given at different times add up to one moment |
| Three trusted voters stayed leaderless, because they heard a suspect with a longer log. | that refusing a vote is always harmless |

## Options

**1. Patch each hole.** Ask again at every first meeting; never fence a replica that began empty; ignore suspects' logs in a sealed
replica's floor. That is about 20 lines, and Spin accepted the first patch for three fixed voters. But writing out the argument for
changes of members gave two more cases that it did not cover. A learner can commit early on acknowledgements from a voter's
earlier life, and is no witness. A candidate that was just promoted or removed can hold a forgotten vote, and is no witness either.
We did not stage these two. Each needed another rule, and one needed an answer from a removed node, which may be gone for good.

**2. A replica that may have lost state is a new member, as in Kafka's KIP-853.** Each directory gets an ID, and a leader swaps the old
member for the new. It is the simplest to argue, and it does solve the wiped disk. But KIP-853 knows that a disk was lost because
its ID is missing. A rolled-back disk has its ID, so we would have to treat every reboot as a loss. Then a power cut of three
machines leaves no majority of the old members, nobody can commit the swap, and only an operator can restart the group. Tarrow has
120 groups, and one zone holds two voters of most. We would also still need the seal. And every reboot would cost two changes of members, which is
where the worst hole was. We took its lesson, that an empty replica inherits nothing from the name that it runs under, and did not build it.

**3. Change the quorum, and let Raft do the rest (chosen).** A quorum is a majority of trusted voters, *or all the voters*. All the
voters include every one that has forgotten nothing, and every majority holds one of those. So the two kinds intersect in a voter
that remembers, which is all that Raft's proof asks for. The fence had been rebuilding, from heartbeats, the checks of term and log
that a vote makes anyway.

| | Fence | Unanimous quorum |
| --- | --- | --- |
| State of its own | a term floor, a log floor, who has been heard, and when to ask again | the trust that came with each vote and acknowledgement |
| Rules | 8 in `test/mutation` | 1, and its side conditions |
| Sealed replicas | keep a fence too, and can block an election for ever | are plain Raft voters |
| After a power cut | every suspect hears all; a majority then elects and commits | the longest log reaches all; all five elect, and all five take the first entry |

## What else it took

- **An empty replica cannot know whether it is a member.** If n5 is removed and wiped, and two of the members' disks are rolled back
  to before that, the five founders look exactly like a group that lost power and one disk. Only the node that replaced n5 knows better.
  We first meant to leave that case to an operator, which is one rule fewer. But a power cut with one dead disk had always recovered by
  itself, and the tests said so. So an empty replica with no leader asks *every node of the cluster*, and votes only when all have
  answered (`host/census.go`). In a small cluster that is the same five nodes, provided that dead machines are marked `retired` in the cluster file;
  a reviewing model pointed out that without such a mark the first replacement would have ended this kind of recovery for good. In a large one some node will be down, and an operator must vouch.
- **A removal is written to the log,** and outlasts the replica. Safety no longer needs that, but a restarted node should not report
  a replica that it does not have.
- **A removed replica is erased only on a leader's word** that the group has all its voters and that each holds the removal. Until then
  it is stopped, and can be added again without a snapshot.
- **A wrong seal has a new second defence.** The sealed replica's floor was there for a mistaken `vouch` or `init`. Deleting it made the
  script `trust_wrong_seal` lose a write. Now nobody votes for a log that lacks an entry which some member knows to be *committed*. No
  such log can win when the seals are right, so this delays no election. For it to work after restarts, an idle replica saves its commit
  index, which costs one sync after each pause in a group's writes.

## Wrong guesses

- **"All the voters" looked as if it needed no timing argument.** The author of the [model](model.md) showed otherwise before it had been run.
  Disks can fail in turn, each mended before the next, and one slow round can collect an answer from each while it is in doubt. So a round
  counts only if the asker had met every voter's process before it began. That is the second hole again, in one line.
  We then agreed to leave the census without such a rule, and to say so in the guarantees. Spin showed that one wipe, one crash and one rollback were
  enough to lose a write that way, so the census has the rule too.
- **We judged an acknowledgement by its sender's trust when it was counted.** So did the old code, and that loses a write: a paused leader holds
  a suspect's acknowledgement, another leader proves the suspect, and the first leader commits (`trust_outdated_ack`, which fails on `94cc91b`).
  Each message now carries the trust with which it was made.
- **The first build elected ten leaders in three seconds after a power cut.** A new leader saw no trusted follower taking its entries, and resigned at once.

## What it costs

- After three or more of a group's machines reboot together, nothing commits until the *slowest* voter has caught up. If one was far behind, that
  is the time of a snapshot, where the fence went on with a majority. `holdfast vouch` on three nodes cuts it short.
- The candidate with the longest log must reach all the others, directly or by a relay.
- A removed node that is *rolled back* to when it was a member counts as a lost disk. Nothing can tell it from a member that has been switched off since.
