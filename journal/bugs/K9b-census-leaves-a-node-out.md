# K9b. A census that leaves one node out loses a write

**State:** fixed.

**Found by** the model that reviewed the fix of [M1](M1-one-dead-machine-stops-every-group.md). It was a regression, since `3f89889` waits.

**How it showed.** In the simulator. Two members and a former one were restored from before two replacements. Their cluster files listed one of the new members, as a spare, and both new members were down. The five elected a leader that lacked an acknowledged write.

**Cause.** A census of the nodes went on without one that had been silent for two seconds. That one was the only listed node which knew of the change.

**Fix.** The rule is deleted, with its four exceptions. A census ends when every node has answered, or enough of the catalog's voters. A founder of a large cluster no longer gives up on the catalog's last founder either, since no census could end without it.
[An earlier patch](../spikes/small-clusters-hear-every-node.patch) kept the rule where the catalog is large. We did not take it: the rule is used exactly when the catalog has not answered.

**Cost.** After a power cut, one dead machine stops every group that the catalog cannot answer for, until it returns, is retired or forgotten, or an operator vouches. On 18 sample placements the catalog could answer for no group up to 10 nodes, for some from 12 to 18, and for all from 20.
Up to 30 nodes, one dead voter of the catalog still stops some. A cluster whose nodes are all voters of every group pays nothing. Every birth needs all nodes, or `vouch`. Nodes that still run `9e828116` keep the old rule, so the rules on removals that it relied on stay.

**Test.** `TestFormerMembersWhoKnewOneLaterMemberAsASpareElectNobodyWhileBothAreDown` and its sister with a catalog were expected to fail, and now pass. `TestACensusOfNodesWaitsForADeadMachine` and `TestABirthWaitsForADeadMachine` demand the wait.
The model's `five_and_one_listed_spare` now bears three old disks, and fails with the old rule planted.
