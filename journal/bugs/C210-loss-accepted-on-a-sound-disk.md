# C210. `vouch --accept-loss` accepts the sound disk of any node that joined

**State:** fixed.

**Found by** a model tester, on real processes.

**How it showed.** It said "accepted the loss" on a sound voter. No harm was seen to follow.

**Cause.** A first start records an empty directory as a loss, and the record outlasts the rebuild.

**Fix.** The command refuses if the node has replicas and its extent, and none of them is old. The record itself stays. Clearing it at a start with no replica in doubt, as the tester suggested, would lose the evidence of an emptied node that restarts before any replica arrives.
A node with no replica still cannot be told from an emptied one, so the command accepts it.

**Cost.** None.

**Test.** `TestThereIsNoLossToAcceptOnceLeadersHaveMadeItGood`, and the tester's script.
