# K9. A former member that is rolled back counts among three old disks

**State:** partly fixed.

**How it showed.** n6 replaced n5 while n3 and n4 were down. Later n1, n2 and the retired n5 were restored from images, and started beside
n3 and n4 while n6 was away. The five were unanimous by the old list, and elected a leader without an acknowledged write. Only two of the
group's present disks were old.

**Cause.** A quorum of all the voters is safe if one of the majority that committed the next change remembers it. Here that whole majority
was rolled back but for n6, and one of it was no longer counted as a member. A list of the full size needed no census.

**Fix.** From level 3, if most of a group's voters are in doubt and the cluster has any other node, the voters are unanimous only after a
census (`569e65f`). That finds n6's list, or waits for n6. If the five have a cluster file from before n6, and n6 calls one of those in
doubt, that one withholds its vote. It must, since the candidate may be n5, which n6 never calls. Since `c8135a6` it does the same if its [extent](C5-old-cluster-files.md) is beyond its file.

What is left has no fix that spares an ordinary power cut: the five all have the old cluster file, *and* n6 is down. In one run a cluster
of five never grows, n3 and n4 are killed, and the other three lose power. In the other, n6 replaces n5 in between, and the three are restored
from images of that moment. The five have the same disks, seals and files, and get the same messages, and the first must recover with no
operator. If n3 or n4 saw the three further along than their copies, the group does wait ([C2](C2-known-old-disks-elect.md),
[K4](K4-restarted-witness-and-vouch.md)).

**Cost.** A cluster whose nodes are all voters of every group pays nothing. In any other, once most of a group's voters have rebooted together,
the group waits for every node that is not marked `retired`, and not only for its own voters. `status` names the silent nodes. The ways on are
to start them, to mark them as retired, or to `vouch`. With all nodes up, the census costs a session between each such voter and every
node, and some tenths of a second.

**Test.** `go test ./internal/sim -run 'TestAFormerMemberThatIsRolledBack|TestAPowerCutOfAClusterWithMore'` and
`go test ./internal/core -run TestVotersThatAreMostlyInDoubt`, which fails without either rule. The first reproduction is the first of those
tests, and now holds. `TestAFormerMemberThatIsRolledBackWithItsFileElectsNobody` shows what is left, and is expected to fail.

**Review.** A second reader read the rule, and ran the sweeps of schedules at level 3, which include power cuts with spares and changes of members.
It staged no case of its own. It notes that the cost also falls on a cluster whose dead node was replaced, and never marked as retired.
