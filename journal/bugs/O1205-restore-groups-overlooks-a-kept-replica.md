# O1205. `restore-groups` gives a group up while a running node has its writes

**State:** fixed.

**Found by** a tester, which was a model.

**How it showed.** A node was replaced while another voter was down, so it kept its data. All the voters then lost their disks. `restore-groups` put a counter back from 100 to 0, and nothing named the node.

**Cause.** `checkLost` looked at the replicas that each node runs, and not at those that it keeps, though `/status` lists both.

**Fix.** The command refuses, names the node, and says how to get the copy: stop the node, restore, start it, and salvage what it sets aside. `doctor` names such a node beside a group that has no leader.

**Rejected.** Letting the group go on from the kept copy would save those steps. But that is a new way to found a group, from a log whose list of members lacks its own node.

**Cost.** Such a restore takes one more restart.

**Test.** `TestAGroupIsNotGivenUpWhileARemovedReplicaKeepsItsData` in `test/operations`, which also follows the advice and gets the write back.
