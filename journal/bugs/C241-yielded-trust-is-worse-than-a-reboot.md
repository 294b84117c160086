# C241. A full voter that gave up its trust cannot be vouched for, and may count as old

**State:** fixed.

**Found by** a model tester, on real processes. It came with the fix of [S9](S9-full-follower-and-power-cut.md), and was never released.

**How it showed.** After a full voter had given way, two machines died, and every form of `vouch` refused its sound disk. If it had ever had a new disk, a restart made it "known to be old", so one lost disk of three stopped the group.

**Cause.** The log said that the replica was suspect, and `DOUBT` did not say why. Evidence of a loss that had long been made good then applied to it, both on the disk and in the running process.

**Fix.** A full voter keeps its trust again. The other choice was to change the rules on evidence of old disks, which guard acknowledged writes, with no run of the model.

**Cost.** The rest of S9 is open again. That wait ends as soon as the disk has room, and this one did not.

**Test.** `TestAFullVoterIsNotPutInDoubtByTheRebootsOfOthers`.
