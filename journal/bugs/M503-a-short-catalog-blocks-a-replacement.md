# M503. A catalog that has shrunk blocks the replacement of its largest zone's nodes

**State:** fixed.

**Found by** a model tester, on real processes. `9e828116` has it.

**How it showed.** A `drain` left the catalog with six voters of seven, three in one zone. `replace` of one of those then always ended with "zone a would have 4 of 7 votes", and healing said "catching up" for ever.
In a smaller zone, healing promoted the spare and never removed the dead voter.

**Cause.** A replacement promotes first. The rule of zones allows a zone its extra voter only in a list that is too long, and only such a list tells healing that a removal is due. A short list never gets too long.

**Fix.** In a short catalog the voter now leaves once its heir has caught up, and the heir is promoted afterwards. Healing always does so, and `replace` where the rule of zones demands it. `drain` chooses an heir that keeps the rule, or does without.
Healing finishes the promotion from the list of members alone, so a change of leader does not lose it. Excusing the promotion from the rule was weighed, but a voter that returned at that moment would leave its zone with a majority.

A group of keys that `drain --force` has left short still waits, since to remove first would commit writes on fewer disks. `replace` refused there already, and healing now gives the same advice, which is `holdfast add`.

A model tester found that the first form let a live voter leave beside a dead one, which left a bare majority. `replace` now first checks that a majority of the present list would stay and work.
`TestNoLiveVoterLeavesAShortCatalogThatHasABareMajority` failed before that, with a plan to remove n0, and passed 30 times.

The tester also saw that healing's forced removal took the exemption from recording the list which is meant for `drain --force`. Healing now waits for that record.
`TestHealingShedsNoVoterOfACatalogThatCannotRecordItsList` failed before that, with n2 removed, and passed 30 times.

A catalog that has no more voters than the other groups is [M506](M506-a-catalog-at-its-smallest-heals-nobody.md).

**Cost.** For a moment the catalog has one voter fewer, though never fewer than the other groups.

**Test.** Without the fix, `TestHealingReplacesAVoterOfAShortCatalog` failed with "after the death of n1 the catalog has the voters [1 7 2 3 4 5] and the learners [10]", `TestHealingSaysThatAShortGroupMustBeFilledFirst` with "n7 is catching up",
and `TestAVoterLeavesAShortCatalogBeforeItsHeirCouldGiveTheirZoneAMajority` with "the steps are [add-learner promote remove]". They passed 30 times, and twice under the race detector.
The tester's script passes by hand and by healing, with three replicas and with five. So do all 400 cases of `TestHealingUnderEveryFault`.
