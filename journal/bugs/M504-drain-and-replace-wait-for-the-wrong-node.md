# M504. `drain` chooses a full disk, and `replace` waits for a node that is locked out

**State:** fixed.

**Found by** a model tester, on real processes. `9e828116` has both.

**How it showed.** `drain` added a node with a full disk as a learner, and every run then stopped with "is catching up". `replace` with a sound node waited for that learner.
After a leaked key had been changed, `replace` of the leaked node waited for that node to have the new cluster file, which it could never learn.

**Cause.** The choice of an heir did not look at disks, and kept any learner. The check of cluster files covered every node that answered over HTTP.

**Fix.** `drain` and the catalog pass over full disks. A learner whose disk is full gives way to a sound node, and a wait for such a disk names it. The check of files passes over a node that its peers do not hear, as it does one that is down.

**Cost.** None. `doctor` cannot know that a node is locked out on purpose, and still says that its key file is out of date.

**Test.** Without the fix, `TestDrainGivesNothingToAFullDisk` failed with the full node's replicas rising from 10 to 12, `TestASuccessorWithAFullDiskIsNamedAndGivesWayToAnother` with "got <nil>",
and `TestTheClusterFileOfANodeThatNoPeerHearsHoldsNothingUp` with "n1 has a different cluster file". They passed 30 times, and twice under the race detector. Both of the tester's scripts pass.
