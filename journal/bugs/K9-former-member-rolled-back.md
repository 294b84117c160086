# K9. A former member that is rolled back counts among three old disks

**State:** partly fixed.

**How it showed.** n6 replaced n5 while n3 and n4 were down. Later n1, n2 and the retired n5 were restored from images, and started beside
n3 and n4 while n6 was away. The five were unanimous by the old list, and elected a leader without an acknowledged write. Only two of the
group's present disks were old.

**Cause.** A quorum of all the voters is safe if one of the majority that committed the next change remembers it. Here that whole majority
was rolled back but for n6, and one of it was no longer counted as a member. A list of the full size needed no census.

**Fix.** Three rules hold at every level, and send no new message. They need no census, so no cluster file can defeat them.

1. "All the voters" includes a learner whose promotion is in the log, committed or not (`replica/pending.go`).
2. A leader removes a voter only if those that stay, and have synced the present list, are a majority of that list: four of six. It counts itself only once it has synced too. Of two voters, one is enough.
3. A list is never unanimous if a whole majority of it is no more than a full group may lose: three voters or fewer of five, or one of three.

By the second, some founder that stays holds the promotion of n6, and by the first it then waits for n6. The third closes a sister of this bug, in which a group was drained to three and
filled again, and only two disks were rolled back. A group is protected once all its members run this program, and only for removals that this program proposed.

Two things differ from the rules as first drafted. A list that is *one* short can still be unanimous, after a census: its majority is three, so one of them remembers. The model
agrees (`four_grow_to_five`), and a group that has lost one machine to `drain --force` still recovers by itself. And the draft could deadlock. A learner that had synced one more entry than any voter
would refuse every candidate, and could not stand itself. So a leader sends a pending voter only what it has synced. If the leader's disk is lost as well, the group waits for `vouch`, and says so.

A census remains as a second defence. From level 3, if most of a group's voters are in doubt and the cluster has any other node, the voters are unanimous only after a
census (`569e65f`). That finds n6's list, or waits for n6. If the five have a cluster file from before n6, and n6 calls one of those in
doubt, that one withholds its vote. It must, since the candidate may be n5, which n6 never calls. Since `c8135a6` it does the same if its [extent](C5-old-cluster-files.md) is beyond its file.

**What is left** takes all of these at once:

- Since some list of five, the group has promoted at least two nodes and removed one of the five. Two replacements are the usual way. A list of four must have grown by two and lost one.
- Three of that list's disks are rolled back with nothing to show it, at least one of them a former member's. The list's other voters missed every change.
- All of that list's voters run, with cluster files that lack the later members, and no extent beside a seal says otherwise. So does every other node of those files that runs.
- No later member runs and calls them, and no replica of the catalog that they reach holds a later list.

No rule can close that and spare an ordinary power cut. In one run a cluster of five never grows, n3 and n4 are killed, and the other three lose power. In the other, n6 replaces n3 and
n7 replaces n5 in between, and the three are restored from images of that moment. The five have the same disks, seals and files, and get the same messages, and the first must recover with no
operator. If n3 or n4 saw the three further along than their copies, the group does wait ([C2](C2-known-old-disks-elect.md), [K4](K4-restarted-witness-and-vouch.md)). So erase a machine's images when it is replaced.

Nor can a stricter rule on removals keep a group out of that state, such as waiting for four of five. A group must be able to replace two dead voters, and later a third. All that the three survivors store about that is on disks which are then rolled back,
all that the new members store is on machines which are down, and the two dead ones were never told anything.

**Cost.** A live voter cannot be replaced while two others of the five are down; the dead ones can. A power cut during a promotion waits for the learner too. A group that was forced down to
three of five voters needs `vouch` once reboots leave it without a trusted majority.

As for the census, a cluster whose nodes are all voters of every group pays nothing. In any other, once most of a group's voters have rebooted together,
the group waits for the catalog, or else for all the nodes that are not marked `retired`, and not only for its own voters. `status` names the silent nodes. The ways on are
to start them, to mark them as retired, or to `vouch`. With all nodes up, the census costs a session between each such voter and every
node, and some tenths of a second.

**Test.** `go test ./internal/sim -run 'TestAFormerMemberThatIsRolledBack|TestAPowerCutOfAClusterWithMore'` and
`go test ./internal/core -run TestVotersThatAreMostlyInDoubt`, which fails without either rule. Both now stage two replacements.
 `TestAFormerMemberThatIsRolledBackWithItsFileElectsNobody` is the case of one replacement, and holds. `internal/core/unanimous_test.go` has a case for each of the three
rules, and each has a planted bug in the [model](../../test/model/README.md). `TestFormerMembersThatAreRolledBackWithTheirFilesElectNobodyAfterTwoReplacements` shows what is left, and is expected to fail.

**Review.** A model that had not written the three rules read them against their argument, and **did not break them**. It wrote `TestOneReplacementNeedsNoCensus`, which replaces any founder, in either order, while others are cut off,
rolls it and two members back to any earlier step, and starts the five with old files. Its 1,000 cases pass. Without the second rule about one in twenty fails. It does not need the first rule, nor did a variant that cut a voter off in mid-promotion,
so that rule rests on its staged test and the model. The reviewer did not run the model, or any group with members of both releases.
The case in which the files lack *one* later member is not part of the old bug. It came with the fix of [M1](M1-one-dead-machine-stops-every-group.md), and `TestFormerMembersWhoKnewOneLaterMemberAsASpareElectNobodyWhileBothAreDown` showed it. It is fixed, as [K9b](K9b-census-leaves-a-node-out.md).

An earlier reader read the rule of the census, and ran the sweeps of schedules at level 3, which include power cuts with spares and changes of members.
It staged no case of its own. It notes that the cost also falls on a cluster whose dead node was replaced, and never marked as retired.

**What a user would see.** An acknowledged write is lost.

**What it takes, and how often.** Two members and a former member are restored from images taken before two replacements that the other two members missed. All five have a cluster file that lacks the new members, and both new members are down.
