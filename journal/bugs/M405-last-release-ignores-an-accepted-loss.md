# M405. Beside `9e828116`, a group that went back serves slots that it gave away

**State:** fixed.

**Found by** a model tester, on real processes.

**How it showed.** A group was waiting for the others' slots after `vouch --accept-loss` ([M32](M32-a-group-forgets-a-move.md)). Its nodes were rolled back to `9e828116`, and it answered with an old value. A test then showed the same with one voter of that release, which had the longest log and so led.

**Cause.** That release ignores the flag which makes a leader wait.

**Fix.** The file `DOUBT` has one more field from the command until a start finds those replicas proved. `9e828116` takes such a file for damaged, and so takes the disk for old again.
And while its group rests on the accepted loss, such a node ignores the votes and entries of any voter that runs that release. The group needs all its voters then, so it waits, and `doctor` names the ones to upgrade.
That goes by the operator's word, and not by the flag alone, which a founder that restarts before its group's birth may also raise.

**Cost.** In the middle of an upgrade, a group goes on from an accepted loss only once all its voters run this release. After a rollback the loss must be accepted again. If that is done with `9e828116`, its own bug M32 applies.

**Test.** `TestTheLastReleaseDoesNotGoOnFromALossThatThisOneAccepted` and `TestNoVoterOfTheLastReleaseLeadsAfterAnAcceptedLoss` in `test/operations` run the real release, with `HOLDFAST_FULL=1`. Each failed without its part of the fix with "the slot's earlier owner answered", and passed twice with it.
At first an empty replica named nobody, since it went by its own list of members. A model tester's script showed that, and `TestDoctorNamesTheVotersToUpgradeAfterTheLossOfEmptyDisksIsAccepted` now covers it.
