# M400. A group that went back serves no slot while another group is lost

**State:** open.

**Found by** a model that compared the tests of [M32](M32-a-group-forgets-a-move.md) before and after its fix.

**How it showed.** The first test demanded that a source which had gone back serve the slots that never moved, beside a target whose disk was empty. The fix made it wait, and the test then no longer asked.

**Cause.** The source must hear which slots every other group has.

**Why it stays.** Take two runs in which the source goes back to one image, and the target runs on an empty directory. In one the slot of `{b}` never moved. In the other it moved after the image was taken, and the target's volume is only not mounted.
The source has the same disk and the same messages in both. To serve `{b}` in the second gives an old answer, and takes writes that a mend deletes. So it refuses in both, until `restore-groups` or `vouch --accept-loss --yes` says that the target is lost.

**Left to try.** That argument holds while no third party must know of a move, as a model tester pointed out. If the catalog recorded each move before its release, a sound catalog could tell the group which slots it never offered.
No move could then end without the catalog's leader. It was not built, and would not help where the catalog has gone back too, as in the test.

**Test.** `TestASourceThatHasForgottenAMoveServesItsOtherSlotsBesideAnEmptyTarget` in `test/operations` has the first test's staging. It demands the refusal of the moved slot, and the write after the operator's word. Only the write before that word is expected to fail.

**What a user would see.** After `vouch --accept-loss`, a group serves none of its slots until an operator gives up another group, as `doctor` advises.

**What it takes, and how often.** That other group has no leader, and may have been given some of the slots. The wait is deliberate.
